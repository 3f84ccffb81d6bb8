# pledger_part(NAME [DEPS ...] [TEST_DEPS ...])
# Makes library pledger_NAME from this folder's sources, and NAME_test from its *_test.cpp files.
function(pledger_part name)
  cmake_parse_arguments(ARG "" "" "DEPS;TEST_DEPS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "(_test|_main)\\.cpp$")
  add_library(pledger_${name} STATIC ${sources})
  set_target_properties(pledger_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(pledger_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(pledger_${name} PUBLIC ${ARG_DEPS})

  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  if(PLEDGER_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE pledger_${name} pledger_testing ${ARG_TEST_DEPS}
                          GTest::gmock_main ${RAPIDCHECK})
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES TIMEOUT 900 ENVIRONMENT RC_PARAMS=seed=1)
  endif()
endfunction()
