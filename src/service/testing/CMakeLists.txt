if(PLEDGER_TESTS)
  pledger_part(service_testing DEPS pledger_service_api pledger_wallet_testing)
endif()
