pledger_part(wallet_plan DEPS pledger_pool absl::btree absl::flat_hash_map absl::int128
             TEST_DEPS pledger_wallet_plan_testing)
