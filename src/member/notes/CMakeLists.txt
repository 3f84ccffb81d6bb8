find_package(ICU REQUIRED COMPONENTS uc i18n)
pledger_part(notes DEPS pledger_proof ICU::uc ICU::i18n)
