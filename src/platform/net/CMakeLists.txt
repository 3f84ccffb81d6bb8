pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
find_package(ICU REQUIRED COMPONENTS uc)
pledger_part(net FOLDERS detail DEPS pledger_base nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::nghttp2
             PkgConfig::prometheus PkgConfig::re2 ICU::uc spdlog::spdlog)

# One thread runs each loop, and its queue has a lock, so the fences round handlers add nothing.
# ThreadSanitizer cannot follow them either.
target_compile_definitions(pledger_net PRIVATE BOOST_ASIO_DISABLE_FENCED_BLOCK
                           BOOST_ASIO_NO_DEPRECATED)
