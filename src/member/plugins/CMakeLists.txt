add_library(pledger_plugins INTERFACE)
target_link_libraries(pledger_plugins INTERFACE pledger_consortium_api pledger_contracts
                      pledger_disclosure_api)
