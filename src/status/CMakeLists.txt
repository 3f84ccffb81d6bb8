pledger_part(status DEPS nlohmann_json::nlohmann_json pledger_ledger pledger_net)
