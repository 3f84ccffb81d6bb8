# OPS-58: a sound second copy is called restored

**Fixed** by [declarations](../declared-succession.md). Nothing was lost, but the copy's tokens ended.

**Found by** the trial of the operator's tools.

**How it shows.** A second copy is made with `wallet restore`, confirmed and used, while the first sends nothing. It is stopped, the first copy draws, and at its next start it says `restored`.
In a second form it has read the first copy's requests while running, but that copy's first mark ever comes while it is stopped.

**Cause.** A store learns that it has a running copy only from a transaction that it reads after catching up. It learns that copy's id only from a mark, though a request's salt has a part of it too.

**Why it stayed in 0.4.** No fix was built. Each one makes a store ignore a sign that it now takes for a restore, and a missed restore is worse than a false one.
To the stopped store, a predecessor that was put back and has taken over looks much like a copy that never stopped. There was no time left to test that difference under faults.

**Test.** `test_a_copy_beside_which_the_first_sent_nothing_is_not_restored_by_a_stop` in `tests/api/second_copy_test.py` failed before. It shows the first form.
