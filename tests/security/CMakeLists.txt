if(PLEDGER_TESTS)
  pledger_python_test(going_live_test)
  pledger_python_test(security_log_test)
  pledger_python_test(sign_on_test)
  pledger_python_test(wrapped_keys_test)
  set_property(TEST sign_on_test APPEND PROPERTY ENVIRONMENT_MODIFICATION
               PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/browser)
endif()
