# SHOW-1: an edited statement passes for one of release 0.5

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** A bank waived a loan of 50,000. With `details` taken out of every received entry, the borrower's statement showed that as a payback. `check-statement` exited 0, and said that the statement was true but lacked rates, charges and dates. Yet the ledger was founded in format 4, and release 0.5 had no waivers.

**Cause, from reading.** `compare_entries` in `disclosure/statement_file.cpp` takes the old form whatever the seal's format, and whatever the missing details hold.

**Test.** `bug_SHOW_1_a_statement_whose_waiver_was_edited_into_a_payback_is_false` is expected to fail.
