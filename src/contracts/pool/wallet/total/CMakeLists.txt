pledger_part(wallet_total DEPS pledger_consortium pledger_wallet_sync
             TEST_DEPS pledger_wallet_testing)
