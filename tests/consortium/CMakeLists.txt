if(PLEDGER_TESTS)
  pledger_python_test(consortium_stories_test)
  pledger_python_test(leaked_seed_test)
endif()
