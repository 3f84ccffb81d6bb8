find_package(ICU REQUIRED COMPONENTS uc)
pkg_check_modules(expat REQUIRED IMPORTED_TARGET expat)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)

pledger_part(iso20022 DEPS pledger_notes ICU::uc PkgConfig::expat PkgConfig::re2 absl::strings absl::time)
