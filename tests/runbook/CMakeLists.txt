if(PLEDGER_TESTS)
  pledger_python_test(runbook_test)
  set_tests_properties(runbook_test PROPERTIES PROCESSORS 4)
endif()
