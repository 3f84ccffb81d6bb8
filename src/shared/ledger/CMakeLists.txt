pledger_part(ledger DEPS pledger_crypto absl::btree)
