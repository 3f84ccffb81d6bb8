pledger_part(testing DEPS pledger_base)

if(PLEDGER_TESTS)
  add_library(pledger_test_main STATIC test_main.cpp)
  target_link_libraries(pledger_test_main PUBLIC pledger_testing GTest::gmock PkgConfig::sodium)

  # Round 0 of the property tests' seeds runs with all other tests.
  foreach(round 1 2)
    foreach(shard 0 1 2)
      set(name properties_in_round_${round}_part_${shard})
      add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/scripts/properties ${round})
      set_tests_properties(${name} PROPERTIES TIMEOUT 1500 ENVIRONMENT
                           "BUILD=${CMAKE_BINARY_DIR};GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endforeach()
endif()
