# OPS-40: an old group that merely started made its successor count as restored

**Found by** the trial of the fix of [LOSS-17](LOSS-17-old-images-of-a-group.md), which brought it in.

**How it showed.** A group with a request that awaited approval went dark, and the party restored a backup elsewhere. The old machines started again, and nobody called them. A stopped successor then said `restored`, and a running one counted as having met a copy.

**Cause.** The old group sent a mark for its held request, though it knew itself to be restored.

**Fix.** A group sends that mark only while it is level with the ledger and no restore awaits confirmation. It costs nothing, since an unconfirmed wallet takes no new request.

**Test.** `test_a_restored_group_marks_its_held_requests_only_once_it_is_confirmed` in `tests/api/group_slips_test.py` failed before. Both forms of the trial's script pass.
