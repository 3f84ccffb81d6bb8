if(NOT PLEDGER_TESTS)
  return()
endif()

add_executable(lying_process_test lying_process_test.cpp)
target_link_libraries(lying_process_test PRIVATE pledger_process pledger_testing pledger_validator_server
                      pledger_validator_testing GTest::gmock_main)
target_compile_definitions(lying_process_test PRIVATE PLEDGER_PROGRAM="$<TARGET_FILE:pledger>")
add_dependencies(lying_process_test pledger)
add_test(NAME lying_process_test COMMAND ${PROJECT_SOURCE_DIR}/tests/watch_children $<TARGET_FILE:lying_process_test>)
