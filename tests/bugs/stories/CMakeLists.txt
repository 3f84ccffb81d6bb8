if(NOT PLEDGER_TESTS)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(bug_stories_test ${sources})
target_include_directories(bug_stories_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bug_stories_test PRIVATE pledger_service_testing pledger_validator_testing
                      pledger_archive pledger_test_main)
gtest_discover_tests(bug_stories_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES TIMEOUT 900)
