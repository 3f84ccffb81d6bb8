# ANSWER-6: answers that rested on old books

**Found by** the tester who recorded clients' calls, and the testers of disks, wallets and known issues.

**How it showed.** At a copy that lagged, or after a restart in an outage, `try_again` for a returned payment got 200 `committed` and paid nothing.
A payment or loan that had committed was said not to exist. Requests that had been answered `committed` were listed as pending, and a returned payment awaited its bank again.

**Cause.** A wallet answers before it saves, and reads seals later than they commit. Three routes had each guarded one case against that.

**Fix.** An error that an unread seal could make wrong is given only on [fresh books](../fresh-books.md). The handler runs once more with those, or the call gets `catching_up`.
A `try_again` that would be taken for a repeat is such an error. So is a file's row that names an unknown payment, and a retry of a file's returned rows. The three guards are gone.
Until a restarted wallet has caught up, it shows nothing that it may have shown further along: the pending list with a request in doubt, an earlier file that was unfinished, or a request that can be undone.

**Cost.** Such a call waits for one Confirm. In an outage it gets 503, even if its id was simply mistyped. A restarted wallet now answers `catching_up` about an acceptance, where it said `unknown`.

**The second fix.** A wallet that was off while a second copy was made, and that started in an outage, still answered 202 `pending` for a request that the copy had committed.
Its disk and its network are exactly those of a party's only wallet. So now [no wallet takes or shows a request before it has caught up](../which-copy-replaces-which.md#catching-up-first), which also replaces the cases above.
That costs every restarted wallet its service for the rest of an outage. `Borrower.IsNotToldPendingOfWhatACopyUnknownToItHasCommitted` was expected to fail, and now passes.

**Tests.** `Denial.*` and `Borrower.*` in `old_books_test.cpp`.

**The tester of the fix** found that the wait for fresh books could outlast the caller's token. At an old image, a removed clerk's `try_again` then got a `conflict` that showed a request from after her removal.
That was seen in a story, and is fixed with [COPY-1](COPY-1-old-credentials-in-an-image.md). As second reader: the older stories of `OrderToWire` keep their setup and their checks.

**The tester of the fix** also tried the second one. A real wallet that was killed in an outage answered `catching_up`, later committed what it had taken, and had entered nothing that it refused.
That withdraws a promise of 0.5: that a wallet takes requests and answers about earlier ones in an outage, even after a restart. The changelog and the developers' guide said so for a lone wallet, and the wallet's manual only hinted at it. The changelog and that manual now state it, with a group's change of leader.

No narrower rule keeps that promise whole. A sole wallet, one with a copy that it has not heard of, and an old image can have the same disk, and `pending` may be false at the last two. Letting a party forswear copies would still leave the image.
Two narrower rules would cure this row and keep a part, and neither was built. The wallet could show outcomes that can never change, such as a committed draw. It could also save an entry and answer with a new status that claims nothing about the ledger.
Both reopen COPY-1, since an ended token could again read or enter at an image, and the second gives every program a new status to handle. So it is the two rows together that need the whole rule.

As second reader: the story of this row is stricter. `Outage.ARestartedWallet*` and the page's offline test now assert the new rule in place of the old promise, and the tests of backups enter their request before the restart.
The stories of early entries keep their checks but for one of `catching_up`, and now run on a store that is made to look like one of 0.5.
