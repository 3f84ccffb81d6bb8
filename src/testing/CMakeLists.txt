pledger_part(testing DEPS pledger_base)
