find_package(CLI11 REQUIRED)

pledger_part(cli DEPS
  CLI11::CLI11
  pledger_audit
  pledger_bench
  pledger_config
  pledger_contract_verbs
  pledger_contracts
  pledger_demo
  pledger_group_server
  pledger_net
  pledger_service
  pledger_validator_server
)

add_executable(pledger pledger_main.cpp)
target_link_libraries(pledger PRIVATE pledger_cli)
