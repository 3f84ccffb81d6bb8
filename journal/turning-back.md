# Turning a wallet back after a recovery

## The problem

A recovery may leave out answers that wallets gave, and even certified seals, if the old majority lived on behind a partition. A wallet's store has no way back: it erases a note when it is spent.

## Going back

| Option | Verdict |
| --- | --- |
| Keep the old value of every row that a seal changes | It doubles every wallet's writes for good, and no depth is sure to be enough |
| Have the operator restore from the seed | That loses the clerks, the waiting requests, who entered what, and the very list that the administrator needs |
| **Erase only what contracts derive from the feed, and read the kept seals again for them** | Chosen, and the only one built. It costs nothing until it is needed, and then as much as a restore |

Most wallets need not go back at all, since the act keeps every seal that a relay can show. They lose at most quick answers, which were never saved.

Contracts hold much in memory that follows from an outcome, and none can undo one. So the wallet changes its store and is opened again, which is the path that every crash already tests. A group's leader resigns for it.

We had assumed that a wallet hears of a recovery through the outage before it, or through a certificate from validators that it does not know. A test failed now and then, and showed a third case.
The old majority served the wallet until the last moment, so it is ahead of the new seals, and the survivors answer its calls. It now asks for updates when a reply names a position in a later epoch's range.

## Undoing the lost seals

Reading again needs the whole history, and a recovery [may lose that too](bugs/EPOCH-5-notes-erased-for-a-history-that-is-gone.md). So the first option above was built after all, as a last resort.
`UndoLog` adds to each batch the values that it replaces. The end of a batch is where a crash could have left the store, so every contract can already open there, and none needs code to undo a seal.
`GoingBack` runs the contracts' `forget_feed` only to learn which tables follow from the feed, and puts those back. The history is then checked from that point on, as when all is read again.

| Option | Verdict |
| --- | --- |
| Undo each seal in the contracts | Every book, index and loan would need its inverse. Not built |
| Copy the tables once a day | A bank's postings are too many, and the seals since the copy may be gone. Not built |
| Keep every row of the feed that concerned the member | It would lack the years before this release. Not built |
| List the tables to log | A new table that was missed would give wrong books. The log lists those that it leaves out, and stops if one of them is to go back |
| Go back first, and read again only if that fails | It would make every recovery quick, and the replay tests passed that way. It was left as the last resort, since the other way has had far more testing |

## What was lost

At first an answer was lost if its position was past the act's end. That [lost draws and doubled others](bugs/TRUST-11-wrong-losses-after-a-recovery.md), because the recovered ledger need not be a prefix of the old one.

| Option | Verdict |
| --- | --- |
| Compare the kept seal's hash too | It does not say where the histories part, nor help a wallet that has only receipts |
| Go back to the act's certificate | Wrong after a fork, where both sides have certificates |
| **Look for each answer in the recovered ledger** | Chosen, and the only one built |

Quick answers, and requests [in doubt](restarting-in-an-outage.md) after a crash, become *claims* at once. A wallet that reads again compares each seal's entries with its history, and from the first difference the rest of the history becomes claims too.
Every line that it reads strikes the claim that it bears out. Those that are left at the new epoch's first seal are the losses, so the list never shows one that is later taken off.
The price is that a wallet with a quick answer now restarts even if that answer was kept.

A claim may be found at another position. Calling that lost would have a clerk reverse a draw that stands, and saying nothing would leave a wrong payment id in the books. So it has a list of its own.
With this change alone, three runs on real processes had 9, 7 and 6 such draws. Once their new receipts were taken, the clerks' record was the ledger's in all three. Without it, three of three failed.

## What becomes of a lost request

It is pending again, and is asked again after the confirmation. Dropping it was simpler, but the wallet had promised it an outcome, and the clerk has acted on the first one.
A lost refusal is made again as a refusal, since the clerk may have found the money elsewhere. A draw and its payment come back as a pair.

A wallet that lost nothing does not stop. Three thousand administrators confirming an empty list would only lengthen the outage.

## Not wiring twice

Ids of payments are never used again, and at first that looked like enough: bar the id. But if the payment was lost too, its payer asks again, and it arrives under a new id.
So the bank's wallet also bars the payer's reference. A barred acceptance is saved with no clerk's name, which every answer, list and file result already shows as `wire.by: unknown`.

## Limits

- A store that is restored from the seed, or from a backup from before the recovery, knows no bar for acceptances that it never saw.
- A wallet on a rival history that is shorter than the act's learns so from a certificate of the new validators. If it returns so late that no reply near its place has one, it may stay at `checking`. That was not tested.
