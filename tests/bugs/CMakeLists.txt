if(PLEDGER_TESTS)
  # Each test is an entry of its own, so that ctest names those whose bug did not show.
  file(GLOB files CONFIGURE_DEPENDS *_test.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  set(tests ${PROJECT_SOURCE_DIR}/tests)
  foreach(file IN LISTS files)
    file(STRINGS ${file} definitions REGEX "^    def test_")
    foreach(definition IN LISTS definitions)
      string(REGEX REPLACE "^    def test_([A-Za-z0-9_]+).*" "\\1" name "${definition}")
      add_test(NAME bug_${name}
               COMMAND ${tests}/watch_children /usr/bin/python3 -B ${file} -v Bugs.test_${name})
      set_tests_properties(bug_${name} PROPERTIES TIMEOUT 900 SKIP_RETURN_CODE 77 ENVIRONMENT
                           "PLEDGER=${CMAKE_BINARY_DIR}/pledger;PYTHONPATH=${tests}/api:${tests}/browser:${tests}")
    endforeach()
  endforeach()
endif()
