pledger_part(demo DEPS pledger_cluster pledger_service_client)

if(PLEDGER_TESTS)
  add_test(NAME Demo.EveryAnswerIsRight COMMAND pledger demo --proving-ms 200)
  set_tests_properties(Demo.EveryAnswerIsRight PROPERTIES TIMEOUT 600 PROCESSORS 4)
endif()
