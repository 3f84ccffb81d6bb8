# CLIENT-17: two forms of a row that were uploaded at one moment were both drawn

**Found by** the trial of clients. The fix of FILE-2 had left it.

**How it showed.** Two clerks uploaded `000517` and `517` together, and 32 of 40 such pairs were both taken. One after the other, the second was refused.

**Cause.** Each file was compared with the wallet's requests before the other was saved.

**Fix.** Uploads take turns, from the start of that comparison until the file is saved. Previews, and files with nothing to compare such as a list of stops, do not wait.

**Not chosen.** Comparing again just before saving would miss a long file that is itself half saved.

**Cost.** An upload waits for the checks of up to three others, each of which reads the wallet's history.

**Test.** `Lookalike.TwoFormsOfARowThatAreUploadedAtOneMomentAreDrawnOnce`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if uploads do not take turns.
