pledger_part(fanout DEPS pledger_net pledger_protocol)
