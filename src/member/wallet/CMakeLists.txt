pledger_part(wallet FOLDERS history outbox recovery requests upgrade
             DEPS pledger_proof pledger_wallet_sync absl::btree TEST_DEPS pledger_wallet_testing)
