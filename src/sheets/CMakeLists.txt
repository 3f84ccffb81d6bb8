find_package(ICU REQUIRED COMPONENTS i18n uc)
find_library(LIBCSV csv REQUIRED)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)

pledger_part(sheets DEPS pledger_pool nlohmann_json::nlohmann_json ICU::i18n ICU::uc ${LIBCSV}
             PkgConfig::re2)
