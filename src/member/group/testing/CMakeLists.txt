pledger_part(group_testing DEPS pledger_group)
