if(PLEDGER_TESTS)
  pledger_part(service_testing DEPS pledger_plugins pledger_wallet_testing)
endif()
