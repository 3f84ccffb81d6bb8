# Each of these runs a whole cluster whose waits are judged, so few other tests run beside it.
function(pledger_fault_test name)
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/watch_children
                                /usr/bin/python3 -B -m ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 1500 PROCESSORS 5 ENVIRONMENT
                       "PLEDGER=${CMAKE_BINARY_DIR}/pledger;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")
endfunction()

if(PLEDGER_TESTS)
  pledger_fault_test(faults_of_validators faults tour --only validators stalls)
  pledger_fault_test(faults_of_networks_and_clients faults tour --only network clients --validators 4
                     --format 3)
  pledger_fault_test(faults_of_wallet_groups faults tour --only groups --validators 3
                     --hub --groups check-exporter-2 check-bank-2)
  pledger_fault_test(faults_of_a_host_group faults tour --host-group --validators 3
                     --only kill_a_member pause_a_member cut_off_a_member roll_back_a_member
                     empty_a_members_store_and_log delete_a_members_store kill_a_whole_group)
  pledger_fault_test(faults_of_an_archive faults tour --archive --only archive --validators 3)
  pledger_fault_test(faults_across_regions faults tour --only lose_a_region
                     --regions ${PROJECT_SOURCE_DIR}/bench/regions.json)
  pledger_fault_test(staged_faults faults.staged_test -v)
  pledger_fault_test(each_promise_check_can_fail faults.doctored_test)
  pledger_fault_test(faults_of_a_host_with_loans faults.doctored_test --mixed)
  pledger_fault_test(testing_documents faults.documents_test)
endif()
