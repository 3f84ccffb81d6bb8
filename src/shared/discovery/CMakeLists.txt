pledger_part(discovery DEPS pledger_net pledger_protocol absl::strings)
