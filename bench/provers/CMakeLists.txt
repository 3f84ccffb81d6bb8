if(PLEDGER_TESTS)
  add_executable(delay_prover delay_prover_main.cpp)
  target_link_libraries(delay_prover PRIVATE pledger_pool pledger_provers)
endif()
