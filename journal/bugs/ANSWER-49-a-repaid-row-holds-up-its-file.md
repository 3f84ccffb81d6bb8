# ANSWER-49: a row that has repaid holds up its file

**Fixed. Found by** the tester of the judge's fixes. It came with [the fix of ANSWER-38](ANSWER-38-a-second-repayment-hid-the-first.md), so no release has it.

**How it showed.** A second repayment of an invoice awaited approval. A new file repeated the first one, which had the same amount. That row read `committed` and none awaited approval, but the rows below it stayed `pending` until somebody decided.

**Cause.** The row showed its lasting commit, but the desk took it for a repeat of the newest round, and gave that a place in the file's order.

**Fix.** A row that has a lasting commit is not handed to the desk while a later try is open.

**Test.** `RepaidInvoice.HoldsUpNoFile…` failed before the fix.

**The tester of the fix.** On the real programs, all three rows of the file commit while the second repayment awaits approval. A row is passed over only while a try under its reference is undecided and the row has a lasting commit, so it has its answer already. 1,000 fresh histories of `--repayments` pass. Random files, repeats and uploads of the same file showed nothing wrong on the real programs, though those runs do not aim at a second repayment.
