find_package(ICU REQUIRED COMPONENTS uc i18n)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
pledger_part(notes DEPS pledger_proof ICU::uc ICU::i18n PkgConfig::re2)
