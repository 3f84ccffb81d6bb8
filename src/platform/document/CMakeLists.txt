pledger_part(document DEPS pledger_base absl::strings absl::time fmt::fmt nlohmann_json::nlohmann_json)
