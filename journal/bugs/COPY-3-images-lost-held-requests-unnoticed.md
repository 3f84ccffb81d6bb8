# COPY-3: an image lost a request that awaited approval, and said `ready`

**Fixed** wherever the ledger is in reach. This was also [GUARD-14](GUARD-14-image-before-an-unmarked-change.md) and [LOSS-17](LOSS-17-old-images-of-a-group.md).

**Found by** the trial of the known bugs.

**How it showed.** A draw was answered 202 and awaited approval. Ten seconds later the machine was put back. The draw got 404, and nothing said why.

**Cause.** Such a request puts nothing on the ledger. Only a group with a member away sent a mark for it.

**Fix.** Every wallet wants a mark in the write that saves a request which awaits approval, so a restart does not forget it. The group's own timer for this is deleted. A restored store drops the wish, so a trial sends nothing.

**Cost.** One proof and one transaction for each burst of such requests, with at most one under way. A relay can see that the party is active at that moment.

**Tests.** `PutBack.AnImageThatLacksARequestWhichAwaitsApprovalIsNoticed`, which failed before the fix. `PutBack.ATrialRestoreSendsNoMarkForWhatAwaitsApproval` replaces the group's test of the deleted timer.

**A limit, [with a proof](../what-one-disk-cannot-know.md).** If the disk, or two of a group's three, is put back before the mark commits, nothing that survives has a trace of the request. That window is a proof and a commit, or a whole outage.
Only withholding the 202 until the mark commits would close it, and a wallet could then take nothing in an outage. [The rule](../which-copy-replaces-which.md#what-no-rule-can-do) has the two histories that nothing tells apart.

**The tester of the fix** reran the scripts. The group's passes with all three disks put back, and still fails in an outage, as said above.
As second reader: the group's deleted test also checked that a restored group sends no such mark before its confirmation. Only the story of a trial restore checks that now, on one wallet, though through the same code.
