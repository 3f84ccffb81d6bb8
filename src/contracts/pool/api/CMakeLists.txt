pledger_part(pool_api FOLDERS imports upgrade
             DEPS pledger_pool_wallet pledger_service_api pledger_pool_files
             TEST_DEPS pledger_service_testing)
