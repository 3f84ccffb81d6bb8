if(NOT PLEDGER_TESTS)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(bug_stories_test ${sources})
target_include_directories(bug_stories_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bug_stories_test PRIVATE pledger_service_testing pledger_validator_testing
                      pledger_archive pledger_group_testing pledger_test_main)
gtest_discover_tests(bug_stories_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES TIMEOUT 900)

# For outgrown_test.cpp. This is ledger::check_growth(size_t, size_t, size_t).
set(check_of_growth _ZN7pledger6ledger12check_growthEmmm)
target_link_options(bug_stories_test PRIVATE LINKER:--wrap=${check_of_growth})
set_source_files_properties(outgrown_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            PLEDGER_CHECK_OF_GROWTH="${check_of_growth}")
