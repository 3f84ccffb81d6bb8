if(PLEDGER_TESTS)
  pledger_python_test(clients_test)
endif()
