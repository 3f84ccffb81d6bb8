pledger_part(service_clerks DEPS pledger_service_security pledger_wallet absl::time
             PkgConfig::sodium spdlog::spdlog)
