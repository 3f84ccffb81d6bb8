pledger_part(audit DEPS pledger_proof pledger_store)
