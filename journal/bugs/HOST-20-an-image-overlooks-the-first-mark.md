# HOST-20: a host's image overlooks the first mark after a recovery

**Fixed. Found by** the tester of the operator's tools.

**How it showed.** An image was taken of a host that had read seals which a recovery then lost. After the recovery a member removed a clerk and confirmed the recovery, and one mark recorded both. The image was then put back.
The wallet did not count as restored, and the removed clerk drew. Every later mark failed because its nullifier was spent, so `/readyz` said `spent` and each change of clerks exited 3, even after a restart.
A lone wallet's image noticed, and so did a hosted one after two marks.

**Cause.** `Reader::on_seal` still takes the seal that ends a rereading for one that is read again. It therefore gives a mark in it to `Marks::read_again`, which keeps only declarations, and does not report a forgotten request.
For a lone wallet that seal is the first of the new epoch, which has no row of its own. A hosted wallet is given only the seals that have its mail, so that seal has its first new row.

**Fix.** The marks and the forgotten requests of the seal that ends a rereading count as those of any new seal do.

**Test.** `bug_HOST_20_*` puts such an image back, and asks for the balances as the removed clerk. It failed before.

**The tester of the fix** ran lone, light, grouped and hosted wallets through recoveries that lost seals, while their clerks drew, tried again and added clerks. Some were paused meanwhile. None came to count as restored.
A sound wallet cannot have a row of its own in the seal that ends its rereading, since no root from before a recovery is valid. An image still overlooked a mark between two recoveries, which is [EPOCH-30](EPOCH-30-a-mark-between-two-recoveries.md). The test only lost its mark.
