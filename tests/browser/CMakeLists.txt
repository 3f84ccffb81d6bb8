if(PLEDGER_TESTS)
  pledger_python_test(page_test)
endif()
