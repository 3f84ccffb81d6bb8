pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pledger_part(store FOLDERS coded ALONE ageing.cpp coded/aged_coding.cpp
             DEPS pledger_disk pledger_ledger pledger_order spdlog::spdlog PkgConfig::isal)
