pledger_part(wallet_auction DEPS pledger_auction pledger_consortium pledger_wallet
             TEST_DEPS pledger_wallet_testing)
