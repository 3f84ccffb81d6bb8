# NAME_fuzzer.cpp has its first inputs in seeds/NAME. tests/fuzz/run builds it with libFuzzer. Any
# other build replays the seeds as a test, so an input that once crashed belongs among them.
function(pledger_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  if(PLEDGER_SANITIZE MATCHES fuzzer)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(${name}_fuzzer PRIVATE replay_main.cpp)
    add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name})
  endif()
endfunction()

if(PLEDGER_TESTS)
  pledger_fuzzer(peer_message pledger_validator_testing)
  pledger_fuzzer(transaction pledger_protocol)
  pledger_fuzzer(sheet pledger_sheets)
  pledger_fuzzer(wallet_api pledger_service_testing)
endif()
