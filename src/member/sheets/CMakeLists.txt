find_package(ICU REQUIRED COMPONENTS i18n uc)
find_library(LIBCSV csv REQUIRED)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
pkg_check_modules(xlsx REQUIRED IMPORTED_TARGET libzip expat xlsxwriter)

pledger_part(sheets FOLDERS xlsx DEPS pledger_notes nlohmann_json::nlohmann_json ICU::i18n ICU::uc
             ${LIBCSV} PkgConfig::re2 PkgConfig::xlsx absl::time)
