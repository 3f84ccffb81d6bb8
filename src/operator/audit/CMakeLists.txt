pledger_part(audit DEPS pledger_chain pledger_proof)
