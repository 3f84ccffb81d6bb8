# CLIENT-1: a restored wallet said that another copy's clerk wires

**Found by** the trial of the clients' record.

**How it showed.** After a restore, an acceptance that was made since the backup had `entered_by: null`. By the manual another copy's clerk wires that, so nobody asked whether it had been wired.

**Cause.** A request with no record always got the empty name, which was also the sign of a restore.

**Fix.** An acceptance that the wallet did not enter, and finds while it catches up at a start, is `(unknown)`. The sign of a restore is now told apart from the name.
That left one which commits after the catch-up, and [MONEY-1](MONEY-1-a-late-acceptance-after-a-restore.md) closed it.

**Not chosen.** Asking whether the store was restored comes too late, since an image that was put back learns that from the same seals.

**Cost.** A copy that was merely down shows `(unknown)` for what another accepted meanwhile. The other copy still names its clerk.

**Tests.** `Acceptances.AStoreThatLacksTheEntryDoesNotSayThatAnotherCopyWires`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if such an acceptance is not marked as unknown.
