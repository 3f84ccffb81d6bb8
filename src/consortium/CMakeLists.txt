pledger_part(consortium DEPS pledger_pool absl::time nlohmann_json::nlohmann_json
             TEST_DEPS pledger_consortium_testing)
