if(PLEDGER_TESTS)
  pledger_python_test(production_program_test)
endif()
