if(PLEDGER_TESTS)
  pledger_python_test(api_test)
  pledger_python_test(commands_test)
endif()
