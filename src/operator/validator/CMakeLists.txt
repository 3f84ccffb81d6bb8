# Each folder includes only from those before it, which tests/layers checks.
pledger_part(validator
  FOLDERS batches commit membership history feed repair recovery intake
  DEPS pledger_chain pledger_discovery pledger_fanout pledger_net pledger_order pledger_proof pledger_protocol pledger_store
       nlohmann_json::nlohmann_json PkgConfig::prometheus spdlog::spdlog
  TEST_DEPS pledger_audit pledger_validator_testing)
