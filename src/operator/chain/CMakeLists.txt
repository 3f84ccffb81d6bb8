pledger_part(chain DEPS pledger_fanout pledger_net pledger_protocol pledger_store absl::strings)
