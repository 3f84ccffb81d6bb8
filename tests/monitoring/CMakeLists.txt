if(PLEDGER_TESTS)
  pledger_python_test(rules_test)
endif()
