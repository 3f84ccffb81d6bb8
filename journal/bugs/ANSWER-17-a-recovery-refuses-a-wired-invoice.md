# ANSWER-17: after a recovery, a later invoice takes the room of one that was wired

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A borrower had 30,000 of room. It got a payback of 30,000 and repaid it, had 60,000 accepted and wired, got and repaid another payback, and asked for 20,000. A recovery lost all that, and the borrower confirmed three seconds before its bank. The 20,000 committed first, and the wired 60,000 was refused with `no_room`. The bank's acceptance and its second payback stayed pending. If the bank confirms first, all commit. The manual says that members may confirm in any order.

**Cause.** `Replay::take_turn` passes over a step that lacks another member's request, and holds nothing for it. A later step that fits takes the room. Once all that came before the first step is back, it is released and refused. The payback that would free the room waits behind the acceptance of that very payment.

**Fix.** The pool's `Trial` keeps for each waiting step what the judge's rule says that it needs. A later request, lost or new, passes only if it leaves that much, and would itself get the same outcome afterwards. A lost grant from before all the waiting steps counts as room, so a small new draw still passes. While a cut, a reversal or a duty is to come, nothing counts as spare. This replaces the special case for new wires.

**What failed.** The first version read the takings of new requests from the judge's outlook, which lacks those that are not admitted yet. Two draws that came at once then both passed. `Replay` now counts those that have gone ahead. At first it counted the wallet's own too, and so lent out the room of a repayment that was about to be withdrawn.

**One more form.** The seeded check now starts half of its histories at a nearly full line, and found that a repayment passed the paybacks and reversals before it. It spent the cash of a payback that was to be refunded. The refund then drew a wired invoice's room, or never came. A repayment now waits for those too.

**Cost.** A new request may wait for up to a day behind a lost one, and a lost repayment for its bank. New stops, resumptions, terms and cuts never wait for this reason.

**Tests.** `bug_ANSWER_17_*`, `NewDrawsLeaveTheRoomOfALostOneAndKeepTheirOwnOrder` and the seeded `RecoveredHistory`.

**The tester of the fix** reran its script, and a check of loans under load across a recovery, which pass. While one borrower had not confirmed, its bank's new business with another went on, and the lost requests committed after a crash of the bank's wallet.

## What came later does not count

Nine of 3,000 fresh seeds still failed. A bank cannot see draws and repayments, so its lost cut or payback may come back ahead of one. The cut's reserve then had the draw refused. The repayment spent the payback's cash, whose refund then drew the room of a later invoice.
The borrower's wallet has read the old order, and now goes by it.

| What had come later | What the wallet does |
| --- | --- |
| A cut | Once all that gave a lost draw its room is back, the draw may use the room that is kept for cuts |
| A payback | A lost repayment or payment is not taken to spend its cash |
| The cause of a release, a refund or an unasked repayment | That duty waits for the lost requests that it had come after. A lost repayment in turn waits for the duties before it |

Where one side can see the order, it keeps it: a cut waits for a release, a payback for a refund, and a payment for a reversal. A refund that is made again draws no more than it had drawn, if the cash is there.

**What failed.** At first a cut waited for every lost release. But a release may have been entered just before an earlier cut was read. Both cuts then come back together, there is no room for their sum, and the third cut waited for a day (seed 8081). It now waits for the wallet's own release only if that is for all that is cut.
Tracing the cash was not enough either. A repayment may have committed between the entry of a refund and its seal, so that the old refund spent other cash than the rule gives it (seed 7332). That is why the old refund's draw is looked up.
A payment could also slip between a wrong payback and its reversal, and was then returned (seed 10379).
Asking again for the duties themselves would be exact. It was not built, since another copy's wallet would make them a second time under the new ids. [Repayments are asked again](EPOCH-21-a-lost-repayment-spends-other-cash.md) by now.

**Cost.** A borrower's release, refund or unasked repayment can wait for up to a day behind its lost request, even for a cut that is new. A lost cut or payback can wait as long for its borrower.
Which cash a lost request spent is not on the ledger. So until that cash is gone, a restored wallet may draw for a retry or a refund where this one would not, or the other way round. The net debt is the same.

**Tests.** `ARefundLeavesTheRoomOfALostInvoice`, `ALaterCutLeavesTheRoomOfALostDraw`, `NorDoesAnotherBanksCutWhileTheDrawWaitsForItsGrant` and `AReleaseDoesNotPayOffALaterCut` were seen to fail without the fix.
The comparison `deeds` again demands every draw, the debt and the cash as they were. It still counts a cut as released, since cuts that had waited for room together may come back apart. It demands that a cut is released where there is room.

**The tester of the fix** ran over 700 fresh seeds of `RecoveredHistory`, which passed. `deeds` is stricter than before: it compares room, debt and cash apart, and every draw. `ARefundLeavesTheRoomOfALostInvoice` lost its mark and gained that comparison.
`APaymentDoesNotSlipBetweenAWrongPaybackAndItsReversal` passes without its fix, so it does not guard it. Seed 10379 does fail without it, and is now the test `APaymentWaitsForTheReversalBeforeIt`.
