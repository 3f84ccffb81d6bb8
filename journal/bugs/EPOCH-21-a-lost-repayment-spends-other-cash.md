# EPOCH-21: a lost repayment spends other cash than it had

**Fixed. Found by** the testers of the loans' fixes, before release 0.6.

**How it showed.** A borrower with `repay-unasked` on had 1,000.00 of cash from a returned payment. A recovery lost a payback of 339.96, its unasked repayment, a clerk's repayment of 300.00, and the payback's reversal.
The borrower had had 1,600.00 drawn and 700.00 in cash. The bank confirmed first, and the borrower ended with 1,900.00 and 1,000.00. If the recovery loses nothing, both stay.
Under random load, three recoveries of three changed such a borrower's drawn amount and cash alike, by 339.96, 249.70 and -29.62. The last had no reversal. The net debt was the same each time.
A worse form turned up during the fix. An invoice had been drawn on the room of an unasked repayment, and the payback was reversed later. After the recovery that confirmed invoice was refused.

**Cause.** Unasked repayments were made anew, and not asked again. A payback whose reversal was back already was then never repaid. So its cash was there for a clerk's lost repayment to spend, and its room was missing for a lost draw.
This is a form that the fix of [ANSWER-17](ANSWER-17-a-recovery-refuses-a-wired-invoice.md) missed.

**Fix.** A lost repayment of a payback is asked again in its old turn and for its old sum, as a clerk's request is. As with an acceptance, it is withdrawn under the payback's old id and made under the new one, so every copy gives it the same key. Until then the wallet does nothing else about that payback.

**Not chosen.** Counting the payback's cash as gone for later requests would have mended the balances, but not the refused invoice.
Keeping the old reference would need no withdrawal, but a wallet from the seed does not know the old id, and would repay the payback a second time.

**What the seeded check then found.** `RecoveredHistory` now turns `repay-unasked` on and off. Of its first 400 histories, 8 still failed, in three ways.

| What went wrong | Cure |
| --- | --- |
| A payback that had been reversed before its repayment came back ahead of its reversal, and was repaid | A payback whose lost reversal is still to come is not repaid |
| A payback from before the choice came back after it, and was repaid | The choice goes by where a payback first stood. `Arrivals` forgot what was still missing once the wallet's own requests were back, and now keeps that apart, only to know it when it comes |
| A later draw took the room of a refund. The bank's next payback waited for that refund, and all else for the payback | A lost draw or payment waits for the reversals before it and for their refunds, as a repayment did |

Another 1,000 fresh histories showed more, most of which need no unasked repayment. Each seed is now a test, and [EPOCH-24](EPOCH-24-a-spent-payback-is-repaid-unasked.md) is what is left.

| Seed | What went wrong | Cure |
| --- | --- | --- |
| 5673 | A payment spent the cash of a refund, which the first fix had made wait for a withdrawn repayment | Only a repayment that may commit holds a payback's duties up |
| 6227 | A cut passed a refund, which then could not draw | A lost cut waits for the refunds before it |
| 6259 | A refund drew less than before, and a confirmed payment lacked the cash | It draws just what it had drawn, if there is room |
| 6486 | A reversal passed a release, which was then no longer due | A lost reversal waits for a release, as a cut does |
| 6571 | A reversal passed a confirmed invoice, which was then over the line | A lost reversal waits for the payments before it |
| 6725 | One refund spent the cash of another reversed payback, and that refund could not draw | What a lost refund had spent counts only beyond such cash |

Seed 30789 of the older kind of history had a draw pass a clerk's repayment, which then spent the draw's cash in place of a return's. A lost draw now waits for a plain payment or a clerk's repayment before it.

The timer also enters no duty during a wave of lost requests any more. By the code, one could be worked out from the books before the wave and sent after it. No test has shown that.

**Cost.** Each lost unasked repayment leaves one withdrawn entry in the history. It waits for up to a day for its payback, and so does a new request that needs its cash. A lost draw can wait as long for its banks, and a lost cut or reversal for its borrower.
A clerk's own repayment under exactly `PAYBACK` and a lost id moves to the new id too, since another copy cannot tell whose it was.

**Tests.** `bug_EPOCH_21_*`, `ReplayedRepayments.*`, `Replayed.AnUnaskedRepaymentComesBackOnceThroughTwoCopiesAndTwoRecoveries` and `RecoveredHistory.SoDoesOneWithChargesLateWiresAndUnaskedRepayments`.

**The tester of the fix** ran recoveries under random load with tight lines, cuts and reversals, and had members confirm late. The fix had caused [EPOCH-34](EPOCH-34-a-refund-takes-a-confirmed-draws-room.md), [EPOCH-35](EPOCH-35-a-lost-repayment-holds-other-cash.md) and [EPOCH-36](EPOCH-36-a-lost-reversal-holds-up-its-line.md), which are repaired. The staged test lost its mark and waits longer, and is as strict as before.
