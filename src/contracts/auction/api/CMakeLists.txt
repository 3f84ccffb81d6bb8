pledger_part(auction_api DEPS pledger_service_api pledger_wallet_auction
             TEST_DEPS pledger_service_testing)
