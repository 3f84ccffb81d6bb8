# ANSWER-37: six histories that the judge's model rejects

**Fixed, in the model. Found by** a sweep of `judge_sim` over 35,100 fresh seeds at b7f596b7. The wallet was right in all six. Two fixes had changed what the manual promises, and the model had not followed.

| Seeds | The complaint | What happened |
| --- | --- | --- |
| 731002172, 731016378, 732004034, 732011703 | A repayment took effect twice | An invoice came back, was repaid, drew afresh and came back again. The clerk then tried its repayment again, which [ANSWER-19's fix](ANSWER-19-a-second-return-cannot-be-repaid.md) allows. There were two draws and two repayments |
| 731007618, 732007320 | A request stayed open | A clerk repeated a row that waited for an approval above it, and her next request depended on that row. [ANSWER-11's fix](ANSWER-11-a-repeat-loses-its-answer-or-place.md) gives a repeat that place |

## What the model checks now

| Check | It allows | It newly demands |
| --- | --- | --- |
| `check_round_of_repayment` | Another round of a committed repayment, if a clerk's own call tried it again while a later draw's cash was back | The same of a round that fails. The wallet must take a try for which it shows `may_repay_again` |
| `Office::seat` | A wait behind a repeated request | That the clerk's later requests get the outcomes of following it |
| `Record::repayment_of` | A file's Retry that leaves a repaid row alone | That this row reads `committed` for good |
| `takes_returned_cash` | A retry behind a repayment from before its payment came back, if enough was left for it | Nothing |

Chance had reached a second repayment in about one history of 9,000, so `judge_sim --repayments` now writes such histories. Within 400 it found [a real bug](ANSWER-38-a-second-repayment-hid-the-first.md), and its second form within 7,500.

## The sweeps

About 117,000 fresh histories of every kind but `--grants` ran while these changes were made. Apart from those of `--repayments`, two failed, and both were the model's.

- In 833006715 the driver tied a file's retry to another copy's refusal that it followed. It had already allowed for that after a single try.
- In 851002321 the wallet's own cancellation was judged ahead of a refusal, but listed behind a draw of the same transaction. The search may now place a cancellation early, as it does a return, if it is due and covered.

`judge_sim 8735 --retries` fails before and after these changes. It is [ANSWER-8's race](ANSWER-8-races-of-a-draw-and-pay.md): a retry at one copy uses other cash beside the other copy's repayment, and a payment there then lives off the draw below it.

## The planted faults

Five are new, and each is caught. Of the 22 older ones, 20 were caught. The old model missed the other two as well.

- `tell-colleagues-to-wire` no longer told anyone to wire, since a colleague's call does not wait for fresh books. It has been rewritten, and is caught.
- `pass-a-repayment-of-returned-cash` is still missed, in 8,700 histories. Probably [lanes in turn](../lanes-in-turn.md) now keep that order by themselves. That was not confirmed.

**Tests.** `Judge.AgreesWithTheModelInRepayments` and `Scene.AClerkWhoRepeatsARow…`. The six seeds pass.

**The tester of the fix.** The six histories were read again, and the wallet was right in each. In four, a clerk's own try repaid a second draw that had come back. In two, the open request followed one that its clerk had repeated.
The model's changes follow the manual, and no promise became weaker. Three allowances are wider than they need be. After a failed round, `check_round_of_repayment` asks nothing of the next one. `check_wait` excuses any wait behind an open booking, which hid [ANSWER-47](ANSWER-47-a-parked-acceptance-keeps-a-stopped-payment.md). And the model has no recoveries, so it could not see [ANSWER-46](ANSWER-46-a-recovery-drops-a-second-repayment.md).

Two of 6,000 histories under the tiny limits failed, as they did before these fixes. They are [ANSWER-50](ANSWER-50-the-planner-aborts-on-its-second-pass.md) and [ANSWER-51](ANSWER-51-a-parked-payback-lives-off-a-later-row.md).
