# pledger_contracts links the api/ of each contract in the list, and pledger_contract_verbs its cli/.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS list.inc)
file(STRINGS list.inc names REGEX "^PLEDGER_CONTRACT")
list(TRANSFORM names REPLACE ".*\\((.*)\\)" "pledger_\\1")
list(TRANSFORM names APPEND _api OUTPUT_VARIABLE apis)
list(TRANSFORM names APPEND _cli OUTPUT_VARIABLE clis)

add_library(pledger_contracts INTERFACE)
target_link_libraries(pledger_contracts INTERFACE ${apis} pledger_pool_hub)
add_library(pledger_contract_verbs INTERFACE)
target_link_libraries(pledger_contract_verbs INTERFACE ${clis})
