if(NOT PLEDGER_TESTS)
  return()
endif()

add_executable(recoveries_test advice_and_shares_test.cpp lost_acts_test.cpp lost_history_test.cpp
                               lost_membership_test.cpp meanwhile_test.cpp out_of_turn_test.cpp
                               replay_test.cpp seeds_test.cpp taking_turns_test.cpp)
target_include_directories(recoveries_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(recoveries_test PRIVATE pledger_service_testing pledger_test_main)
gtest_discover_tests(recoveries_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES TIMEOUT 900)

find_package(CLI11 REQUIRED)
add_executable(recovery_sim recovery_main.cpp ../sim/cheap/curves.cpp)
target_include_directories(recovery_sim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(recovery_sim PRIVATE pledger_service_testing pledger_testing GTest::gmock
                                           CLI11::CLI11)
