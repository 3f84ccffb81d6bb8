pledger_part(cluster DEPS pledger_archive pledger_consortium pledger_disclosure pledger_group_folder pledger_host pledger_process
             pledger_relay pledger_status pledger_store pledger_validator_server)
