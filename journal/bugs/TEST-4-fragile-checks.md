# TEST-4: checks that could fail for the wrong reason

**Found by** the reviewer of the tests.

- **The promise check ended with an `IndexError` when no seal could be read,** and judged nothing. The recorder gave up its copy of the ledger in silence. It now records a mishap, which breaks
  `nothing_crashes_or_hangs`. After a mishap, a check that lacks its evidence counts as broken, and the others still judge. `test_a_run_whose_ledger_could_not_be_copied_is_still_judged` ended with that `IndexError` before.
- **`IdleLedgerTest` needed three commands within 15 s,** since its proposal expires then. If the proposal has really expired before they end, the test now sets its case up again with 90 s. Its checks are the same.
- **The cause of `failover_test`'s one failure is still not proven.** It has not failed again, and the reviewer's six runs passed. There is nothing to reproduce.
