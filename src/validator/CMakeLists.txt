pledger_part(validator
  FOLDERS intake batches commit feed repair history membership
  DEPS pledger_net pledger_order pledger_proof pledger_protocol pledger_store
       nlohmann_json::nlohmann_json PkgConfig::prometheus spdlog::spdlog
  TEST_DEPS pledger_validator_testing)
