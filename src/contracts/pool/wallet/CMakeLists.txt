pledger_part(pool_wallet FOLDERS loans recovery upgrade DEPS pledger_wallet pledger_wallet_plan
             TEST_DEPS pledger_wallet_testing)
