if(PLEDGER_TESTS)
  find_package(CLI11 REQUIRED)
  add_executable(flood flood_main.cpp costly_calls.cpp)
  target_link_libraries(flood PRIVATE CLI11::CLI11 pledger_cluster)
  add_test(NAME Flood.EveryAnswerIsRightAndTheRelaysNameOnlyTheFlooder
           COMMAND ${PROJECT_SOURCE_DIR}/tests/watch_children
                   ${CMAKE_CURRENT_SOURCE_DIR}/run paced 20 8 --banks 3 --exporters 20)
  set_tests_properties(Flood.EveryAnswerIsRightAndTheRelaysNameOnlyTheFlooder PROPERTIES
                       TIMEOUT 600 PROCESSORS 4 ENVIRONMENT BUILD=${CMAKE_BINARY_DIR})
endif()
