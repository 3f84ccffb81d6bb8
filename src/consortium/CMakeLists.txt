pledger_part(consortium DEPS pledger_pool)
