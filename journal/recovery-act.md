# Recovering from a lost majority

## The problem

On the in-memory cluster of release 0.4, with 31 of 60 disks emptied, nothing committed again, though 29 validators held the ledger. With 20 lost and 20 more restarted, 40 sound validators waited.
The only way on from the second was `max-old-disks`, an override that each operator typed in. It was recorded nowhere, it fenced nobody out, and a wrong count made a second history
([LOSS-21](bugs/LOSS-21-a-start-took-a-seal-of-another-history.md), among others). No status or alert named it.

## The decision

The bound on old disks is a number in the ledger, so a consortium that restores few images needs no operator after a power cut. Beyond the bound, a majority of the banks sign a *recovery act*, which begins a new epoch.
The consensus core knows nothing of it: an epoch is a new, empty log, and messages carry a stamp of the act.

### Ordering the bound

A wallet makes every act again and stops at a kind that it does not know, so a new kind would have stopped every wallet of 0.4. The bound is therefore a change of validators that "removes" the name
`the bound on old disks, and set it to N`. Release 0.4 passes over it, and shows a true title.

### How a reader knows the banks

The charter names validators and no bank, and the banks change.

| Option | Outcome |
| --- | --- |
| The reader's own copy of the fields | A relay has none, and a restoring wallet cannot read the feed before it trusts the new validators |
| The newest seal with a public state | It is large, and only every scan file since shows that it is the newest |
| A link in the chain at each change of banks | A second kind of update, which 0.4 cannot read |
| Each certificate also signs the hash of the governors | Chosen. It costs 32 bytes, and the link carries the old voters' newest certificate |

The old majority may make updates of its own behind a partition, so a link must win over later ones. A set's version therefore carries the epoch in its upper half, and every comparison stayed as it was.
Our first sketch let any link win. Then the leaked keys of any earlier validators could have certified banks of their choosing, and taken over readers that knew better. So a link counts only if the reader's
present voters made its certificate, or its banks are those of the reader's own newest certificate.

A majority of the keys of an earlier set of banks can still sign a recovery, if the voters have not changed since. It stops the validators and the readers, but no disk gives up a seal without its operator.

### Positions

A payment's id is its position, and nobody knows how many the lost history used. Putting the epoch into the id would have touched every client. Instead the tree skips ahead over empty leaves, which leaves its root as it was.
The skip has a seal of its own with no rows, so that for every seal with rows the first is still at the end of the seal before. We first chose steps of 2³⁸, but a spreadsheet rounds 12 digits.
Steps of 5,000,000,000 keep nine epochs at 11, and leave an old majority a month at the peak rate.

That seal also ends every earlier root. So nothing proved before the recovery commits after it, and a wallet of 0.4, which stops at the link, cannot go on unawares.

### What is kept

After a power cut, the last confirmed requests are only in logs. The drafter takes the log that consensus would elect, verifies every proof, and replays it with the validators' own code, so that its seals are those that wallets saw.
The act carries those seals. Each validator judges them again as the audit would, or one drafter could slip in a governor that no bank can see offline.

If the witnesses are a minority, that log may end in entries that never committed, and keeping them gives their positions out twice. So when a newer certificate shows that the others went on, the act ends at the newest seal that is certified or the drafter's own.
That can lose the last seal or two of true commits, in an act that already loses some, and wallets ask for those again. We chose it over two payments with one id. With no such certificate the end is kept, since after lost disks it may be the only copy of confirmed requests.
Positions can then still be used twice, and wallets [find that out](turning-back.md#what-was-lost).

| Who makes the epoch's first seals | Outcome |
| --- | --- |
| The drafter, with the act as their certificate | Circular: they hold the banks' signatures, for the audit and for restoring wallets |
| The new leader | It needs a rule in the core that nothing else is ordered first |
| Each validator, from the act | Chosen. Two copies of an act with other signatures would differ, so `enact` works once, and the stamp covers them |

Validators that do not answer are removed by default. Keeping them as voters would make the new epoch wait for them as the old one did, and a member can still sign a feed.

## What the tests corrected

- A wrong guess: when the test on real processes never saw the cure named after five lost disks, we blamed blank validators, which have no term until they fetch a seal. They now name it even then, but the test had only expected the wrong words.
- A witness refused its log while it was serving. A lying leader can keep that up and commit nothing, so it now refuses only if it can get a new seal certified.
- A disk that ended before the act's certificate was taken to agree with it, and so kept the other side of a split. It now goes back to its own newest certificate.
- Leaving out a false proof takes every disk back, and a checkpoint beyond it would have had all of them rebuild their nullifiers. A checkpoint now waits for its certificate.

### A rival that nobody saw

One of 20,000 seeds with a liar stalled for good. After the draft, the liar helped a survivor to certify another seal 10, and the act's certificate was of seal 12. A disk that ends at 10 cannot see that it is on another chain.
It halted when it fetched seal 11. The runbook's cure was a blank disk, which does not count in an epoch's first quorum.

| Option | Outcome |
| --- | --- |
| The act carries the headers before its certificate | Any bound is passed by a longer partition, at four seals a second |
| It carries a hash for each witness | A witness may fetch more of the true chain before it leaves it |
| Every disk that lags sets all its seals aside | Each would fetch the whole history, to guard against what almost never happens |
| The validator goes back by itself | It would drop a certified seal, of which the banks were never told |
| It halts, and its status says to install the act again with `--accept-loss` | Chosen. That sets all its seals aside and keeps its new log, so it still counts. The first installation asks for the same flag whenever it can see such a seal |

A blank disk is not told so, since an installation vouches that the disk has forgotten no vote.
