pledger_part(wallet_plan DEPS pledger_pool absl::btree TEST_DEPS pledger_wallet_plan_testing)
