pledger_part(net DEPS pledger_base nlohmann_json::nlohmann_json OpenSSL::SSL spdlog::spdlog)

file(GLOB detail_sources CONFIGURE_DEPENDS detail/*.cpp)
target_sources(pledger_net PRIVATE ${detail_sources})
