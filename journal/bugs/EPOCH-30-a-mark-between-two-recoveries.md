# EPOCH-30: an image overlooks a mark between two recoveries

**Fixed. Found by** the tester of the fix of [HOST-20](HOST-20-an-image-overlooks-the-first-mark.md).

**How it showed.** An image of a wallet had read seals that a recovery then lost. After that recovery the wallet removed a clerk, and the ledger recorded it. A second recovery followed, and the image was put back.
It said `ready`, and the removed clerk drew. A lone wallet did so as well as a hosted one.

**Cause.** A wallet that reads the ledger again took every mark before the newest epoch for one that it had read already. The image had never read the epoch between the two recoveries.

**Fix.** Positions rise across recoveries, and a store has kept the position of its last mark since marks began. A later mark now counts as new, even while the wallet reads again.
Forgotten requests need no such rule. The original had read the lost seals too, so it made a mark after the first recovery.

**Test.** `bug_EPOCH_30_*` failed before.

**The tester of the fix** only read it, and found no fault.
