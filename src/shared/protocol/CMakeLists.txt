pledger_part(protocol DEPS pledger_ledger)
