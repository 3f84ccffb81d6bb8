# SHEET-27: a row does not wait for one above it that another upload or a single request entered

**Fixed** by [entering files whole](../pairs-and-files-whole.md), which gives such a row a seat in each file. The rest of this entry is from before that.

**Found by** the trial of files. Release 0.3 has it too.

**How it shows.** A draw awaits approval. A later file has that draw, and below it a repayment that needs it. The repayment is refused, where it should wait.
By the same cause, a row that is added to a file can overtake rows of the first upload that are still pending.
And a row that is tried again does not wait for an open row above it, since a retry is a file of its own.

**Cause.** A request belongs to the one file that entered it, and the wallet keeps an order only within a file.

**What was tried.** Entering the later file as a part of the earlier one cured only the simplest form, and caused [SHEET-26](SHEET-26-rows-entered-as-part-of-another-file.md).

**The whole fix.** A request needs a saved place in each file that has it, and the planner must honour them all, with a rule for files whose orders disagree. That changes a stored format.

**Test.** `Importing.ANewRowWaitsForOneThatAnEarlierFileLeftAwaitingApproval` is expected to fail.
