if(PLEDGER_TESTS)
  pledger_python_test(security_log_test)
endif()
