# Debian's own Python is the one that has Debian's Python packages.
function(pledger_python_test name)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py -v)
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 ENVIRONMENT
                       "PLEDGER=${CMAKE_BINARY_DIR}/pledger;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/api:${PROJECT_SOURCE_DIR}/tests")
endfunction()

if(PLEDGER_TESTS)
  pledger_python_test(api_test)
  pledger_python_test(commands_test)
endif()
