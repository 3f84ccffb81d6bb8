if(PLEDGER_TESTS)
  pledger_python_test(layers_test)
endif()
