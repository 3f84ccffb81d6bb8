if(PLEDGER_TESTS)
  add_library(slow_resolver MODULE slow_resolver.cpp)
  set_target_properties(slow_resolver PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
  target_compile_options(slow_resolver PRIVATE -fno-sanitize=all)
  target_link_options(slow_resolver PRIVATE -fno-sanitize=all)

  # Each test is an entry of its own, so that ctest names those whose bug did not show.
  file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
  foreach(file IN LISTS files)
    pledger_python_cases(${file} Bugs bug_ SKIP_RETURN_CODE 77 ENVIRONMENT_MODIFICATION
                         PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/browser)
  endforeach()
endif()
