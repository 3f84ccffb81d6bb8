# EPOCH-41 to EPOCH-44: a replay spent other cash, or split a return

[The testers of 0.7](../testers-of-0.7.md) found these with fresh seeds of the model of recoveries. None changes a party's net debt, or a loan.

## EPOCH-41: a payback arrived between a repayment's trial and its judging

**Fixed.** Two of 10,000 fresh histories had it.

A repayment had spent the cash of an invoice whose payment had come back. After the recovery some of that cash was still the invoice's, so a later payback had 3.00 left in place of 5.00. The wallet would have repaid that much less unasked.

The replay ends a wave after a repayment that would spend such cash *but for* paybacks that came early. This one did spend it at its trial, so the replay left it to the judge to keep later draws out of its transaction. A payback then arrived, the judge saw cash enough, and two draws joined the transaction and made up for what it spent.
A wave now ends after such a repayment in both cases. That costs one more seal for each, and only while an invoice has cash that came back.

**Test.** `RecoveredHistory.ARepaymentSpendsTheCashThatHadComeBackAsItDid` has both seeds, and failed before the fix.

## EPOCH-42: a second replay knew only the order of the first

**Fixed.** One of 1,600 histories with two recoveries had it.

A bank cannot wait for repayments, which it does not see, so a replay may put a payback ahead of a repayment that had come before it. The borrower's wallet makes up for that by the old positions. After a second recovery it went by the positions of the first replay.
The repayment then spent the payback, and an invoice that had been drawn afresh was paid with its old cash. The borrower had 4.00 less drawn and 4.00 less cash than it had been told.

The list of losses is kept for good, so it gives each request's first position, and nothing new is stored.

**Test.** `Replaying.AnInvoiceWhoseCashWasSpentDrawsAfreshAfterTwoRecoveries` failed before the fix.

## EPOCH-43: one returned release comes back as two

**Fixed.** One of 10,000 fresh histories had it: `recovery_sim 4005227`, built at 61c94345.

A borrower had released 5.00 twice in one transaction, beyond its line, and the bank had returned 10.00 in one request. The replay gave both releases to the planner in one wave, just after a restart, and the planner sent them in two transactions. The bank's lost return no longer fitted, so it returned 5.00 twice. Every balance was as before.

A wave can keep requests apart, but could not make the planner keep them together. We first thought that this needed a new kind of job, as a draw-and-pay has. Two small rules are enough.
The releases of one lost transaction now begin a wave, so nothing takes their space. And the planner starts no job that has only some of a wave's releases, while notes are on their way or a merge would raise what one transaction can spend.

**Test.** `Replaying.TheReleasesOfOneTransactionAreReturnedAsOne` loses the merges that had let one transaction cover both.

**Another form** showed in one of 20,000 later histories, `recovery_sim 7401695`. The two releases had needed the room of two returns. By our reading, the smaller one fitted once the first return was back, and left alone.
A lost release now waits for every grant and every returned release that had come before it, so all those of one transaction fit at the same moment. The price is that one which fits already waits for a slow bank, for as long as any lost request does.
`RecoveredHistory.TheReleasesOfOneTransactionWaitForAllTheirRoom` has that seed.

## EPOCH-44: a later try of an invoice passed a repayment

**Fixed.** One of the next 6,000 or so fresh histories had it.

A repayment had spent the cash of a cancelled invoice, and the invoice's next try had then drawn afresh. In the replay the repayment waited for a payback, and the try went ahead of it. It paid with the invoice's old cash and drew nothing, so the borrower had 4.00 less drawn and 4.00 less cash than before.
A plain draw already waited for such a repayment, and a draw-and-pay did not, since its first try takes no cash that was there. Its later tries now wait too.

**Test.** `RecoveredHistory.ALaterTryOfAnInvoiceWaitsForTheRepaymentBeforeIt` has the seed, which failed before the fix.
