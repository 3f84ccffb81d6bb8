if(NOT PLEDGER_TESTS)
  return()
endif()

pledger_python_test(changing_validators_test)
pledger_python_test(no_shows_test)

find_package(CLI11 REQUIRED)
add_executable(voters_search search_main.cpp model.cpp)
target_link_libraries(voters_search PRIVATE absl::flat_hash_set CLI11::CLI11 pledger_base)

function(search_test name expected)
  add_test(NAME VotersModel.${name} COMMAND voters_search ${ARGN})
  set_tests_properties(VotersModel.${name} PROPERTIES PASS_REGULAR_EXPRESSION "^${expected}")
endfunction()
search_test(TwoEntriesLoseNoCommit "no commit is lost" ABCD ABC)
search_test(OneEntryLosesACommit "a commit is lost" ABCD ABC --one-entry)
