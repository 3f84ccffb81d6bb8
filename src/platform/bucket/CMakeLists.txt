pkg_check_modules(curl REQUIRED libcurl)
pkg_check_modules(expat REQUIRED IMPORTED_TARGET expat)
pledger_part(bucket DEPS pledger_config OpenSSL::Crypto PkgConfig::expat ${CMAKE_DL_LIBS}
             TEST_DEPS pledger_process)
# It is not linked: see curl.h.
target_include_directories(pledger_bucket SYSTEM PRIVATE ${curl_INCLUDE_DIRS})
