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

## What becomes of a lost request

It is pending again, and is asked again after the confirmation. Dropping it was simpler, but the wallet had promised it an outcome, and the clerk has acted on the first one.
A lost refusal is made again as a refusal, since the clerk may have found the money elsewhere. A draw and its payment come back as a pair.

A wallet that lost nothing does not stop. Three thousand administrators confirming an empty list would only lengthen the outage.

After a crash the wallet cannot know which quick answers it gave. It lists every request that was [in doubt](restarting-in-an-outage.md), and takes off the list those that it then finds in a kept seal.

## Not wiring twice

Ids of payments are never used again, and at first that looked like enough: bar the id. But if the payment was lost too, its payer asks again, and it arrives under a new id.
So the bank's wallet also bars the payer's reference. A barred acceptance is saved with no clerk's name, which every answer, list and file result already shows as `wire.by: unknown`.

## Limits

- A store that is restored from the seed, or from a backup from before the recovery, knows no bar for acceptances that it never saw.
- Going back trusts that the wallet's seals up to the act's were the act's own. One that followed a rival certificate from before that seal, and read past it, keeps the rival's history and must be restored from its seed.
