pledger_part(testing DEPS pledger_base)

# Round 0 of the property tests' seeds runs with all other tests.
if(PLEDGER_TESTS)
  foreach(round 1 2)
    add_test(NAME properties_in_round_${round} COMMAND ${PROJECT_SOURCE_DIR}/scripts/properties ${round})
    set_tests_properties(properties_in_round_${round} PROPERTIES TIMEOUT 1500
                         ENVIRONMENT BUILD=${CMAKE_BINARY_DIR})
  endforeach()
endif()
