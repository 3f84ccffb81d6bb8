if(PLEDGER_TESTS)
  find_package(CLI11 REQUIRED)
  add_executable(wallet_bench main.cpp long_ledger.cpp feed_server.cpp one_wallet.cpp stores.cpp
                              hedging.cpp overload.cpp)
  target_link_libraries(wallet_bench PRIVATE pledger_pool_wallet pledger_wallet_testing pledger_store
                                             CLI11::CLI11)
endif()
