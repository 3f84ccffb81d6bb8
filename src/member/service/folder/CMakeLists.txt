pledger_part(service_folder DEPS pledger_notes pledger_passphrase
             pledger_service_clerks pledger_service_client)
