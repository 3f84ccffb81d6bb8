pkg_check_modules(cjose REQUIRED IMPORTED_TARGET cjose)
pkg_check_modules(curl REQUIRED libcurl)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
pledger_part(service_sign_on DEPS pledger_bucket pledger_document pledger_net pledger_service_clerks
             PkgConfig::cjose PkgConfig::re2 absl::strings)
target_include_directories(pledger_service_sign_on SYSTEM PRIVATE ${curl_INCLUDE_DIRS})
