find_package(CLI11 REQUIRED)

pledger_part(cli DEPS
  CLI11::CLI11
  pledger_archive
  pledger_audit
  pledger_config
  pledger_contract_verbs
  pledger_group_server
  pledger_host
  pledger_net
  pledger_plugins
  pledger_process
  pledger_relay
  pledger_service
  pledger_status
  pledger_validator_server
)

add_executable(pledger pledger_main.cpp)
target_link_libraries(pledger PRIVATE pledger_cli)
# Building `pledger` gives both programs, side by side.
add_dependencies(pledger pledger-lab)
