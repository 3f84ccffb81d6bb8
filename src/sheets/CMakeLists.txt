find_package(ICU REQUIRED COMPONENTS uc)
find_library(LIBCSV csv REQUIRED)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
pkg_check_modules(uchardet REQUIRED IMPORTED_TARGET uchardet)

pledger_part(sheets DEPS pledger_pool nlohmann_json::nlohmann_json ICU::uc ${LIBCSV} PkgConfig::re2
             PkgConfig::uchardet)
