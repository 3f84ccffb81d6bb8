pledger_part(consortium DEPS pledger_pool pledger_document
             TEST_DEPS pledger_consortium_testing)
