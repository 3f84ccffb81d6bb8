# ANSWER-17: after a recovery, a later invoice takes the room of one that was wired

**Fixed in part. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A borrower had 30,000 of room. It got a payback of 30,000 and repaid it, had 60,000 accepted and wired, got and repaid another payback, and asked for 20,000. A recovery lost all that, and the borrower confirmed three seconds before its bank. The 20,000 committed first, and the wired 60,000 was refused with `no_room`. The bank's acceptance and its second payback stayed pending. If the bank confirms first, all commit. The manual says that members may confirm in any order.

**Cause.** `Replay::take_turn` passes over a step that lacks another member's request, and holds nothing for it. A later step that fits takes the room. Once all that came before the first step is back, it is released and refused. The payback that would free the room waits behind the acceptance of that very payment.

**Fix.** The pool's `Trial` keeps for each waiting step what the judge's rule says that it needs. A later request, lost or new, passes only if it leaves that much, and would itself get the same outcome afterwards. A lost grant from before all the waiting steps counts as room, so a small new draw still passes. While a cut, a reversal or a duty is to come, nothing counts as spare. This replaces the special case for new wires.

**What failed.** The first version read the takings of new requests from the judge's outlook, which lacks those that are not admitted yet. Two draws that came at once then both passed. `Replay` now counts those that have gone ahead. At first it counted the wallet's own too, and so lent out the room of a repayment that was about to be withdrawn.

**One more form.** The seeded check now starts half of its histories at a nearly full line, and found that a repayment passed the paybacks and reversals before it. It spent the cash of a payback that was to be refunded. The refund then drew a wired invoice's room, or never came. A repayment now waits for those too.

**Cost.** A new request may wait for up to a day behind a lost one, and a lost repayment for its bank. Stops, resumptions, terms, cuts and the wallet's own duties never wait for this reason.

**Tests.** `bug_ANSWER_17_*`, `NewDrawsLeaveTheRoomOfALostOneAndKeepTheirOwnOrder` and the seeded `RecoveredHistory`.
At a full line that check needed two corrections. Cuts that come back together wait until there is room for all, so it compares limits net of cuts, and requires that any cut with room is released. A retry draws only if its returned cash is gone, so it compares the retry's payment and the net debt, and not its draw.

## What is left

A bank cannot see its borrower's repayments, so its lost payback may come back ahead of one. If that repayment had spent a returned invoice's cash under another reference, it now spends the payback's. If that payback is then reversed, the refund draws what it lacks, and at a full line a later lost draw is refused, or the refund waits for room.
`ARefundLeavesTheRoomOfALostInvoice` shows it. The repayment would have to remember whose cash it had spent. That was not tried.

Nor can a bank see a plain draw, so its lost cut may come back first, and the draw is then refused. That has no test of its own.

Of 3,000 fresh seeds, nine failed. Seven are the cut (833, 1998, 2291, 2411, 2693, 2857 and 2982), and one is the refund (2294). In 3007 a refund that had lacked room was made. The other 17,000 seeds that were wanted were not run.

**The tester of the fix** reran its script, and a check of loans under load across a recovery, which pass. While one borrower had not confirmed, its bank's new business with another went on, and the lost requests committed after a crash of the bank's wallet.
The comparison `deeds` in the replay tests is looser than before: it counts a cut as released, and an invoice's draws once for each status. A new check demands that a cut is released where there is room, and the net debt is still compared.
