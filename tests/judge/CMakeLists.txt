if(NOT PLEDGER_TESTS)
  return()
endif()

pledger_part(reference DEPS pledger_service_testing pledger_testing)
target_include_directories(pledger_reference PUBLIC ${PROJECT_SOURCE_DIR}/tests)

find_package(CLI11 REQUIRED)
add_executable(judge_sim judge_main.cpp ../sim/cheap/curves.cpp)
target_link_libraries(judge_sim PRIVATE pledger_reference CLI11::CLI11)
foreach(first 1 201 401 601)
  add_test(NAME Judge.AgreesWithTheModelFromSeed${first} COMMAND judge_sim ${first} 200)
  set_tests_properties(Judge.AgreesWithTheModelFromSeed${first} PROPERTIES TIMEOUT 900)
endforeach()
