find_package(ICU REQUIRED COMPONENTS uc)
pledger_part(notes DEPS pledger_proof ICU::uc)
