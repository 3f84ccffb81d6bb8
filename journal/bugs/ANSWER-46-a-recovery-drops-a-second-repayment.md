# ANSWER-46: a recovery drops a second repayment

**Fixed. Found by** the tester of the judge's fixes. It came with [the fix of ANSWER-19](ANSWER-19-a-second-return-cannot-be-repaid.md), so no release has it.

**How it showed.** An invoice came back twice, and was repaid twice under its reference. A recovery lost the second repayment, and listed it as an answer that would be asked again. It never was: it left the pending requests and the history, and a look-up showed the first repayment's commit.

**Cause.** `Replay` drops a try whose earlier round stands, and asked `may_try_again`, which is false of every committed repayment. Asking `takes_another_round`, as the desk does, was not enough, for two reasons.

- While the history is read again, the book still has the lost draws. `ReturnedCash` then finds no draw for an earlier return and counts none, so the test that [ANSWER-38](ANSWER-38-a-second-repayment-hid-the-first.md) added failed.
- The invoice's cash must be there when the repayment is entered. It can have gone by its turn, as when it awaits approval.

**Fix.** The replay asks `takes_another_round`. That now asks whether the later draw is sealed, which is what the count stood for, and it needs no cash for a round that has been entered already. A try is still dropped if the earlier repayment turns out to stand after the last draw.

**Tests.** `Replayed.EachRepaymentOfAnInvoice…` and `Replayed.ASecondRepaymentIsMadeAgain…`. Each of the three changes was made after one of them had failed without it. Two planted faults were rewritten for the new lines.

**The tester of the fix.** On the real programs, the script that first showed the loss passes. No recovery was tried beyond that script and the two tests.
The two planted faults remove the same conditions as before, and both are caught as `once` by `--repayments`. `repay-one-draw-twice` breaks 33 of 600 histories. `repay-a-draw-that-is-not-back` breaks only 6 of 8,600, the first at seed 787, so the 200 of the regular test would miss it.
