if(PLEDGER_TESTS)
  pledger_python_test(planted_test)
endif()
