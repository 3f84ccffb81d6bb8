pledger_part(process DEPS pledger_net)
