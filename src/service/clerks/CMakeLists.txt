pledger_part(service_clerks DEPS pledger_wallet_store PkgConfig::sodium spdlog::spdlog)
