pledger_part(group_server DEPS pledger_group pledger_group_folder pledger_service
             TEST_DEPS pledger_wallet_testing)
