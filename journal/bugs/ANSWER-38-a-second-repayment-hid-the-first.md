# ANSWER-38: a second repayment under one reference hid the first, or came too soon

**Fixed. Found by** `judge_sim --repayments`, which was written while tracing [ANSWER-37](ANSWER-37-histories-that-the-model-rejects.md). Both forms came with [the fix of ANSWER-19](ANSWER-19-a-second-return-cannot-be-repaid.md), so no release has them. A tester found the first on the real programs too, as [ANSWER-41](ANSWER-41-a-failed-try-hides-a-committed-repayment.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file had repaid an invoice. Once a clerk had tried that reference again, the row read `conflict`, `rejected` or `awaiting_approval`, though it had committed. The file's Retry then repaid a second time. A repeat of the first call got `conflict` if the amounts differed | The book kept only a reference's newest round. That does for a payment, whose earlier rounds have all come back | The book keeps each committed repayment that a later round replaces, in `lasting_commits.1`. A row takes the newest commit of its own amount, and so does a repeat that would otherwise be a conflict |
| An invoice was repaid in part, and then drew afresh. A repayment that was sent again just then committed a second time, though the new draw had not come back | The book has a draw from its receipt on, and `ReturnedCash` only from its seal. In between, what was left of the old draw passed for the new one's cash | The cash must have been counted for that very round of the draw |

A look-up by reference still shows the newest round. That remainder is kept under ANSWER-41.

**Cost.** A single repayment takes one more look-up in the store. A restore from the seed fills the new table as it reads the history.

**Tests.** Three of `RepaidInvoice.*` failed before the first fix, and `Scene.ARepaymentThatIsSentAgain…` before the second. Both forms are planted in `tests/judge/planted`.

**The tester of the fix.** On the real programs, rows and repeats kept their commits at a copy from the seed, after a recovery and after an upgrade from 0.5. A recovery [dropped the second repayment itself](ANSWER-46-a-recovery-drops-a-second-repayment.md), and that repair replaced the count of rounds by a test of the draw's seal. A row that had repaid could [hold up its file](ANSWER-49-a-repaid-row-holds-up-its-file.md).
