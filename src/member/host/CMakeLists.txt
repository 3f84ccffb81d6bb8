find_package(ICU REQUIRED COMPONENTS i18n uc)
pledger_part(host DEPS pledger_host_core pledger_plugins pledger_service ICU::i18n ICU::uc)
