# STALL-21: a bad sector at the start of a member's store kept it down for good

**Found by** the fault harness, in one of the first runs of `ruin_a_members_sector`.

**How it showed.** Reads of one sector in the first page of `wallet.db` gave EIO. The member exited at its start with "disk I/O error", and the group had no margin.

**Cause.** A member set its store aside only if the bytes were wrong. A read that failed while the store was being opened counted as some other error.

**Fix.** The change for [NODE-1](NODE-1-a-passing-read-error.md) cured it. The member keeps an unreadable store until the others can replace it, and then takes a copy.

**Cost.** None of its own.

**Test.** `ruin_a_members_sector` waited for the member in vain before that change, and passes since. It chooses the first sector in half of its runs.
