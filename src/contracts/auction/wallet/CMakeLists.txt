pledger_part(wallet_auction DEPS pledger_auction pledger_wallet
             TEST_DEPS pledger_pool_wallet pledger_wallet_testing)
