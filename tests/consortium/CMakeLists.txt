if(PLEDGER_TESTS)
  pledger_python_test(consortium_stories_test)
endif()
