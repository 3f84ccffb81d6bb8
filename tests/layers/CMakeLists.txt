if(PLEDGER_TESTS)
  pledger_python_test(layers_test)
  pledger_python_test(private_names_test)
endif()
