pledger_part(archive
  DEPS pledger_audit pledger_bucket pledger_config pledger_discovery PkgConfig::prometheus
  TEST_DEPS pledger_validator_testing)
