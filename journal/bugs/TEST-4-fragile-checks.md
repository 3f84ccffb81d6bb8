# TEST-4: checks that could fail for the wrong reason

**Found by** the review of the tests.

- **The promise check ended with an `IndexError` when no seal could be read,** and judged nothing. The recorder gave up its copy of the ledger in silence. It now records a mishap, which breaks
  `nothing_crashes_or_hangs`. After a mishap, a check that lacks its evidence counts as broken, and the others still judge. `test_a_run_whose_ledger_could_not_be_copied_is_still_judged` ends with that `IndexError` on release 0.3, where the second reading ran it.
- **`IdleLedgerTest` needs three commands within 15 s,** since its proposal expires then. It was given a second try with 90 s, which would have hidden any stall of those commands. The second reading took that out again:
  with a load of 100 on 32 cores they take 1.7 s, and 3.7 to 5.9 s under sanitizers. The test has never failed.
- **The cause of `failover_test`'s one failure cannot be proven,** since that run's logs are gone. [One cause was reproduced and fixed](../wallet-group.md#a-healthy-group-that-changed-its-leader), and a sign-in now outlasts a change of leader whatever its cause.
  The test has since passed the review's six runs, and the second reading's ten under sanitizers on that loaded machine.
