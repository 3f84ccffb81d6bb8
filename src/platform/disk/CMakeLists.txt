pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pledger_part(disk DEPS pledger_base PkgConfig::isal)
