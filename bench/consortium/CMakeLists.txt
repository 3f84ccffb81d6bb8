if(PLEDGER_TESTS)
  find_package(CLI11 REQUIRED)
  add_executable(under_load under_load_main.cpp)
  target_link_libraries(under_load PRIVATE CLI11::CLI11 pledger_auction pledger_cluster
                        pledger_wallet_sync)
  add_executable(many_members many_members_main.cpp)
  target_link_libraries(many_members PRIVATE CLI11::CLI11 pledger_consortium pledger_testing
                        pledger_wallet_sync)
endif()
