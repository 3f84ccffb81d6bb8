find_package(tomlplusplus REQUIRED)
pledger_part(config DEPS pledger_net tomlplusplus::tomlplusplus)
