pledger_part(relay
  DEPS pledger_config pledger_discovery pledger_fanout absl::node_hash_map PkgConfig::prometheus)
