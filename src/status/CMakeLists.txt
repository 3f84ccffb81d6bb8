pledger_part(status DEPS nlohmann_json::nlohmann_json pledger_config pledger_ledger)
