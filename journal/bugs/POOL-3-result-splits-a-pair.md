# POOL-3: a corrected result split a draw-and-pay, and the wallet refused its own result

**Found by** the trial of the API and the trial of the wallet.

**How it showed.** A clerk corrected a row in a file's result and tried it again. One run drew 90,000 on a line that took no payment. Another paid out of older cash
though its draw was refused. An untouched result was refused for the word "Withdrawn.", and leaving the bad rows out kept the draws and dropped their payments.

**Cause.** A result wrote a draw-and-pay as a `draw` line and a `pay` line, and an upload knows a pair only as one row. So the lines came back as unrelated requests.
The check for cancelled rows spared a result's `status` column, but not its `reason`.

**Fix.** A result has one `draw-and-pay` row for the pair. Results that earlier releases wrote are still about, so the reader joins a result's two lines that name the same
row and reference (`sheets/old_pairs.cpp`). A flaw in either, or two different amounts, makes the whole bad. The wallet's own reason cancels no row.

**Cost.** A program that reads results sees one row where it saw two.

**Tests.** `RoundTrip.TheWalletsOwnReasonDoesNotCancelARow`, `RoundTrip.TheTwoLinesOfADrawAndPayInAnOldResultAreOneRowInAnyOrder`, and
`Pairs.AResultHasOneRowForEachAndIsTriedAgainWhole`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Both `RoundTrip` tests fail with the reader from before the fix.
