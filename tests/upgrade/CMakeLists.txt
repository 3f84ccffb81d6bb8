if(NOT PLEDGER_TESTS)
  return()
endif()

# It keeps the name, since `cluster start` runs the `pledger` that is beside it.
add_executable(pledger_next ${PROJECT_SOURCE_DIR}/src/cli/pledger_main.cpp next_wire.cpp)
find_package(CLI11 REQUIRED)
target_link_libraries(pledger_next PRIVATE pledger_cli)
target_compile_definitions(pledger_next PRIVATE PLEDGER_VERSION="next")
set_target_properties(pledger_next PROPERTIES OUTPUT_NAME pledger
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/next)

pledger_python_test(rolling_upgrade_test)
