# The bound on old disks, in the core

## The problem

We had promised that any minority of the present validators may come back on old disks. Across a change of validators that cannot be kept: two old disks of five, with a founder that missed the change, are exactly the three founders as they were when they had to commit.
Five bugs came of trying ([LOSS-8](bugs/LOSS-8-images-from-before-a-change.md), [CORE-14](bugs/CORE-14-joiners-that-redial-slowly.md), [NODE-8](bugs/NODE-8-founders-that-held-an-election.md),
[NODE-11](bugs/NODE-11-a-missed-update-costs-the-standing.md) and [NODE-30](bugs/NODE-30-a-survivor-that-had-fetched-seals.md)). The last two stopped commits with no old disk at all, and were caused by the fixes of the first three.

## The decision

State the model: at most `r` old disks, where `r` is in the ledger and is never above the largest minority of any set that has voted. Plain joint consensus is then safe, with no timing.
That deleted the 4.25 s of listening after a start, the reports of voters, the counts of updates on a leader's messages, the dropping of doubtful entries and the restart after a missed update.

The price was that three founders who grew to five bore one old disk, until [a change waited for its witnesses](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md). With two, and the joiners up, the listening used to save the ledger. Now only the file beside the keys, or a joiner that connects first, does.
Otherwise the two sides keep their histories and wait for their operators.

## Where the core gets the number

| Option | Outcome |
| --- | --- |
| From the last seal, set by the host | A power cut can lose that seal everywhere, and its entries cannot be replayed before a quorum has formed. So the cold start that needs the number would use the old one |
| As an entry that followers check against their ledgers | The same circle: the act is replayed only after the entry has committed |
| As an entry, on the leader's word | Chosen. Each leader logs the ledger's number once it has replayed its log |

A node that skips to a seal takes the ledger's number, which may be ahead of the log's. If it then led, it would see nothing to correct. So a leader's first entry states the bound, in place of the empty entry that it was.

## What the model found

`voters_search` now has the bound, adds blank disks to it, and lets a leader change it. It corrected us twice.

- **A higher bound does not hold when it commits.** Disks that are put back to before it carry the lower one. A rise by `k` holds once `k` more than a majority have the entry. Making the commit wait for those would let a minority stop the ledger, so the manual states it.
- **A lower bound must not be applied to earlier acknowledgements.** We had argued that it was safe at once. But a deposed leader can hold the word of an old disk that has since been wiped, and commit on it. Nothing before the newest bound now commits by being counted. 12,000 storms with changing bounds had not found this.

| Search | Result |
| --- | --- |
| `ABC --old-disks 0 --then 1 --hasty` | A commit is lost |
| `ABC --old-disks 0 --then 1 --restarts 2 --entries 5` | None is, in 4.3 million states |
| `ABCD --old-disks 0 --then 1` | None, in 1.7 million |
| `ABC --old-disks 1 --then 0 --restarts 2 --entries 5`, before the second rule | A commit is lost |
| The same, with it | None, in 3.0 million |
| `ABCDE --old-disks 1 --then 2 --restarts 2 --entries 2` | None, in 31 million. With `--hasty` one is |
| `ABC ABCDE --any-image --restarts 2 --entries 3`, the old promise | A commit is lost, within 4.4 million |
| `ABC ABCDE --old-disks 1 --restarts 2 --entries 3` | None in the first 100 million, where the search was stopped |
