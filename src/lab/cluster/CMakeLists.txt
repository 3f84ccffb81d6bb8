pledger_part(cluster DEPS pledger_archive pledger_consortium pledger_disclosure pledger_group_folder pledger_host pledger_process
             pledger_relay pledger_status pledger_store pledger_validator_server)

# It uses Asio too, whose settings must be the same throughout a program.
target_compile_definitions(pledger_cluster PRIVATE $<TARGET_PROPERTY:pledger_net,COMPILE_DEFINITIONS>)
