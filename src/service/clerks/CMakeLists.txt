pledger_part(service_clerks DEPS pledger_wallet PkgConfig::sodium spdlog::spdlog)
