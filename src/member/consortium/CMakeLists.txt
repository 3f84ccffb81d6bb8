pledger_part(consortium ALONE test_genesis.cpp DEPS pledger_pool pledger_document
             TEST_DEPS pledger_consortium_testing)
