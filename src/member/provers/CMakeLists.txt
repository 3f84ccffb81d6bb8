pledger_part(provers DEPS pledger_config pledger_net pledger_wallet
  TEST_DEPS pledger_consortium_testing)
