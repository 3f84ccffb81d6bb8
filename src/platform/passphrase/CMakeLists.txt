pledger_part(passphrase DEPS pledger_config pledger_crypto absl::strings PkgConfig::sodium)
