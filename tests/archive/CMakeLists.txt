if(PLEDGER_TESTS)
  pledger_python_cases(archive_test.py ArchiveTest archive_ SKIP_RETURN_CODE 77
                       ENVIRONMENT_MODIFICATION
                       PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/bugs)
  pledger_python_cases(past_test.py PastTest archive_ SKIP_RETURN_CODE 77
                       ENVIRONMENT_MODIFICATION
                       PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/bugs)
endif()
