# DISK-7: a page's label passed for a dropped write

**Fixed. Found by** [the first run with 10,000 hosted stores](../a-replicated-host.md#at-full-size). It was in no release.

**How it showed.** One member's wallet closed with "the wallet's store could not be synced", on a sound disk, and the run failed its check of answers.

**Cause.** After a sync, a store reads its new pages back, and took one whose last eight bytes are zeros for a dropped write. [The prints of pages](../prints-of-pages.md) then put a label there: six bytes of a sum, and the six of the print that the page replaces, which are zeros for a new page.
So one in 65,536 checkpoints that grow the main file failed, in any wallet. The log was kept, so nothing was lost. But a restart repeats that checkpoint with the same sum, so it would probably have failed again.

We found this by reading, since the run's logs were not kept. The message and the rate fit, but the run has not been repeated.

**Fix.** A page that ends with a sector counts as dropped only if that whole sector is zeros.

**Test.** `GrowthCheck.TakesANewPageWhoseLabelEndsInZerosButNotOneThatLostASector` failed before.
