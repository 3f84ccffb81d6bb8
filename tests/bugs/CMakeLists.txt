if(PLEDGER_TESTS)
  # Each test is an entry of its own, so that ctest names those whose bug did not show.
  file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
  foreach(file IN LISTS files)
    pledger_python_cases(${file} Bugs bug_ SKIP_RETURN_CODE 77 ENVIRONMENT_MODIFICATION
                         PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/browser)
  endforeach()
endif()
