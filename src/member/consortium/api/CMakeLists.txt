pledger_part(consortium_api DEPS pledger_consortium pledger_pool_wallet pledger_service_api
             TEST_DEPS pledger_wallet_testing)
