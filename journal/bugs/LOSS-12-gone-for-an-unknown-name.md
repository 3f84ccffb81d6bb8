# LOSS-12: `status --gone` passed for a name that the ledger never had

**Found by** the trial of the operators' tools.

**How it showed.** With a mistyped or unset name, the runbook's guard exited 0 at once, and the next commands destroyed a live validator's keys, disk and safe copy. An empty `--ready` passed too.

**Cause.** The option asked only that no present member had the name, and an empty value counted as no option.

**Fix.** `--gone` needs a name that some validator has had, and refuses another at once, without waiting. Both options refuse an empty name.

**Cost.** None.

**Test.** `test_a_joiner_that_never_starts_holds_up_the_change_until_it_is_removed` now tries each slip, and fails with release 0.3.
