pledger_part(bench DEPS pledger_cluster pledger_store pledger_pool_wallet pledger_host_core
             pledger_regions nlohmann_json::nlohmann_json
             TEST_DEPS pledger_wallet_testing)
