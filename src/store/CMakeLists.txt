pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pledger_part(store FOLDERS coded DEPS pledger_ledger pledger_order spdlog::spdlog PkgConfig::isal)
