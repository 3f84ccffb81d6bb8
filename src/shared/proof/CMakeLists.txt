pledger_part(proof DEPS pledger_ledger)
