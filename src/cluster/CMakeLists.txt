pledger_part(cluster DEPS pledger_consortium pledger_process pledger_relay pledger_service_folder
             pledger_status pledger_store pledger_validator_server)
