pkg_check_modules(sqlcipher REQUIRED IMPORTED_TARGET sqlcipher)
pledger_part(wallet_store DEPS pledger_crypto pledger_disk PkgConfig::sqlcipher spdlog::spdlog)
