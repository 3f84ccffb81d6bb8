pledger_part(order DEPS pledger_base)
