pledger_part(bench DEPS pledger_consortium nlohmann_json::nlohmann_json)
