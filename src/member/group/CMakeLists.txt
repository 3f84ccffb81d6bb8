pledger_part(group DEPS pledger_order pledger_store pledger_wallet_store spdlog::spdlog
             TEST_DEPS pledger_group_testing)
