# A program of its own, since it replaces the C library's clock.
if(PLEDGER_TESTS)
  add_executable(suspend_test suspend_test.cpp)
  target_link_libraries(suspend_test PRIVATE pledger_net GTest::gmock_main)
  add_test(NAME Suspend.TheLoopsTimeGoesOnWhileTheMachineSleeps COMMAND suspend_test)
endif()
