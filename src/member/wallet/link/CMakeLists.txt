pledger_part(wallet_link DEPS pledger_discovery pledger_fanout pledger_protocol pledger_net
             TEST_DEPS pledger_wallet_testing pledger_relay)
