pledger_part(pool DEPS pledger_notes TEST_DEPS pledger_consortium)
