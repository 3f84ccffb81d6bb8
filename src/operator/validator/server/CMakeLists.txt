pledger_part(validator_server ALONE wire.cpp DEPS pledger_discovery pledger_config
             pledger_passphrase pledger_validator)
