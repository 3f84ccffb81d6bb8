if(NOT PLEDGER_TESTS)
  return()
endif()

# It is named `pledger`, since `cluster start` runs the program of that name beside it.
add_executable(pledger_next ${PROJECT_SOURCE_DIR}/src/cli/lab/lab_main.cpp next_wire.cpp)
find_package(CLI11 REQUIRED)
target_link_libraries(pledger_next PRIVATE pledger_lab)
target_compile_definitions(pledger_next PRIVATE PLEDGER_VERSION="next")
set_target_properties(pledger_next PROPERTIES OUTPUT_NAME pledger
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/next)

pledger_python_test(rolling_upgrade_test)
pledger_python_test(switch_test)
set_property(TEST switch_test PROPERTY ENVIRONMENT_MODIFICATION
             PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/fixtures)
