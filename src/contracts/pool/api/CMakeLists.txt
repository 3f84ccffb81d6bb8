pledger_part(pool_api DEPS pledger_consortium_api pledger_disclosure pledger_sheets
             pledger_wallet_total TEST_DEPS pledger_service_testing)
