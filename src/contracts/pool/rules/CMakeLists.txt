pledger_part(pool FOLDERS earlier DEPS pledger_notes pledger_document
             TEST_DEPS pledger_consortium_testing)
