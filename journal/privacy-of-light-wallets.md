# An independent review of format 3's privacy

## The bar

No single operator may learn who made a transaction, or who deals with whom, even with half of all rows as mail. Nobody may hide a row from a light wallet. Full wallets must lose nothing.

The design's own tests gave each attacker one role. But one bank may be a lender, run a validator and run a relay for the feed, all at once. This review gave it all three, at 19ee7d15.
It read the code, and tried each idea on real wallets over `FakeNetwork`, with five validators and two relays. Figures that are marked as arithmetic were not run.

**Nothing that failed needs a change to the format.** Every failure is in where a wallet or a relay sends a call.

## What failed

| | Who | What it does | Seen |
| --- | --- | --- | --- |
| 1 | A relay for the feed, with its validator | Signs a false summary for one member, which repeats a real row's hint at a position that does not exist. The wallet looked for hits before it had a certificate, and so asked validators for that position exactly if the row was its own or its mail. One summary can test every row of the last 64 seals | In 12 seals, the wallet asked for the bait in 99 of 100 seeds with a seal every 2 s, and in 28 of 100 with one every 250 ms. One such Fetch in 60 reaches that validator |
| 2 | A lender with its validator | Leaves one transaction unanswered. The sender then changed its favourite relay for good, and its slots followed. The lender knows its borrowers' slots by its own mail, so it sees which of them moved | All slots moved, in 10 of 10 trials |
| 3 | A validator with a relay for calls | Leaves one transaction unanswered. A full wallet with one other relay sent the next copy through the validator's own, although the other worked. That names the sender. Release 0.4 did the same | 8 of 10 trials |
| 4 | Any validator | Notes which connection each call came by. A relay passed a call on from the thread that held the member's connection, so each member had a lasting label, and hid among up to eight times fewer others. A busy bank stood almost alone. Release 0.4 had one connection, so full wallets lost privacy | By reading |
| 5 | A lender with its validator | Garbles the reply to a Fetch of its own mail. That wallet's slots then went by a spare relay for 10 s, where few others may be | By reading |

All five have been fixed, and `OneOperator.*` tests the first three. Slots now follow only certified summaries, and draw their relay evenly. A call's copies keep to independent relays, and a relay has one connection to each validator.

The review missed one, which came to light in fixing these: a bank with two validators could pass a sampled certificate.

## What remains

| Who | Learns | How much |
| --- | --- | --- |
| A relay | How many rows a light wallet had missed, if a request is waiting as it wakes. Its first transaction follows the last of them | With 0, 5, 20 and 40 rows of mail, it was ready after 0.04, 4.1, 14.9 and 30.4 s. It learns no sender |
| A relay | That mail was waiting, when a refusal is proved again, since each proof has its Confirm | By reading. It needs a refusal and a waiting row together |
| A relay | That a flood outlasted the validators' cache, since the wallet then reads scan files | At 14,000 rows a second, that takes a backlog of 6,400 rows (arithmetic) |
| A relay that carries both members' calls | A quiet bank's borrowers. An unasked repayment, refund, release or merge follows the bank's transaction within about 5 s | If every bank sends one transaction a minute, three such pairs leave 0.02 false suspects among 40 banks. At one a second it learns almost nothing (arithmetic). Release 0.4 had this for releases and merges, and `repay-unasked` makes it happen for every payback |
| A lender with its validator | That a failed transaction was its borrower's, if it shares a key, a nullifier or a part of its hint with one that the lender can read | It needs two copies or a regrouping. Keys and nullifiers did the same in 0.4 |
| A lender with its validator | By the second attack, whose a transaction was, if that member's next payment to it then comes by another relay | It needs both payments to reach its own validator. It is as in 0.4 |
| A relay for the feed, with its validator | Some of a waking wallet's Fetches, since half of its decoys lie in the stretch that it has just read | It sees one in 60, and nearly all of those are decoys |

## What held

| Tried | Why it holds |
| --- | --- |
| Linking two hints of one member or pair | Each part is a one-way function of a secret, the anchor and a counter. The ledger refuses a repeat, and the six public bits only repeat the anchor |
| Counting a sender's transactions by its counters | Only a counterparty can find a counter, only the pair's, and each is drawn at random |
| Telling a row with no counterparty, or a bank's | Its parts come from the same function. No statistic of repeats exists, since none commits |
| Hiding a row by its counter or its anchor | The relation reduces each counter to its bound, and the hint's 64 anchors are exactly the window |
| Hiding a row by a false outline, cover or fetched row | Nothing is applied without a certificate, the header covers every hint, and only a row that opens its leaf dismisses a hit |
| Ageing a light wallet's roots by dropping certificates | With one relay doing so, its tip lagged by 0.503 seals, and so did a full wallet's |
| Telling hits from decoys by size, time or retries | Sizes and delays are fixed. A decoy is given up after 16 tries, at validators that are drawn afresh |
| Half of all rows as mail | It changes only how likely a fetched row is to be mail, from a half to 0.52 at 1,500 rows a second and to 0.65 at 14,000 (arithmetic, for new rows and 30,000 wallets). That names no member |
| Telling a full wallet by its calls at a validator | It fetches a path after each verdict too. A relay learns from that reply which seal has the transaction, which it knew to within one |
| Loans' dates, terms and corrections | They lie inside the padded boxes, and the attachment's size is masked. Unasked requests start only on the random timer |
| Change in many pieces | The count is inside the commitment and the sender's own box, each piece's nullifier is keyed and has its index, and a note for another member stays one piece. A backlog that starts at once shows a relay its size, as its length did before |
