if(PLEDGER_TESTS)
  find_package(CLI11 REQUIRED)
  add_executable(fill_loans fill_main.cpp)
  target_link_libraries(fill_loans PRIVATE pledger_pool_wallet pledger_service_folder
                                           pledger_wallet_plan_testing CLI11::CLI11)
  add_executable(past_paybacks past_paybacks_main.cpp)
  target_link_libraries(past_paybacks PRIVATE pledger_pool_wallet pledger_testing)
endif()
