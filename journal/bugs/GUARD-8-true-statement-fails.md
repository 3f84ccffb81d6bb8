# GUARD-8: a true statement often failed its check on a quiet ledger

**Found by** the trial of the API.

**How it showed.** `disclose check-statement` said "the ledger has no such seal" for up to half of all fresh statements.

**Cause.** The reader stopped at the position that a quorum confirmed. A statement names a fresh seal, which on a quiet ledger is empty and lies beyond the first seal with that position.

**Fix.** The reader also goes on to the seal that was named. The route has already checked that it exists.

**Test.** `test_a_true_statement_passes_its_check_on_a_quiet_ledger` makes and checks 40 statements, and failed before.
