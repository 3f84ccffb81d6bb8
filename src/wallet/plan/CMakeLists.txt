pledger_part(wallet_plan DEPS pledger_pool absl::btree)
