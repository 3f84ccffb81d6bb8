if(PLEDGER_TESTS)
  pledger_python_test(changing_validators_test)
endif()
