# Who vouches for a snapshot's nullifiers

**Problem.** The ledger records only a linear sum of its nullifiers, which a giver [can forge](bugs/PEER-1-a-false-snapshot-certified-a-second-spend.md). The README promises that operators with under half of the validators cannot spend a nullifier twice. Ledgers that exist already need the same protection.

**Options.**

| Option | Why not, or why |
| --- | --- |
| Refuse repeated entries | A sum of 256 bits still yields to a generalised birthday search. Not built |
| A sum of curve points in each header | It needs a new ledger format, leaves old history unprotected, and adds six points to each transaction's replay. Not built |
| Ask two other operators for a salted sum | Three operators could then forge a set, though they are far fewer than half of 60. Not built |
| Always replay the seals | It takes nobody's word, but moves about twenty times the bytes. It is the fallback |
| Ask all voters for a salted sum, and require half of them | Chosen. Any half includes a sound one |

**How it works.** The salt is drawn after the last portion is on the disk, so the giver chose its entries without knowing it, and it does not matter who learns it later. A witness keeps no state. The fetcher asks for the sum of one portion at a time, under the same limits as a request for the portion itself, and adds them up. The two new messages come last in the list, so the wire's version stays. A validator of 0.5 does not offer to vouch.

**What went wrong on the way.**
- A first plan fetched the snapshot and only then looked for witnesses. With too few up, each attempt would have thrown away the seals that the fallback had fetched. A validator now calls the roll first.
- A liar can answer the roll call and then disagree. Nothing shows whether it or the giver lied, so the giver is passed over in both roles, for longer each time. Soon too few are left for a snapshot, and the seals have time to come.
- Validators that make their nullifiers again used to stop as soon as one peer had finished. One peer's word is no longer enough, so they would have lost their work. They now stop when half have finished.
- After the loss of seven disks of nine, too few can vouch and too few hold shards, so a recovery never resumed. The act now sets the number, as the banks have signed how many logs survived. That holds only until the validator has reached the act's epoch. Survivors also had to offer their snapshot on the strength of the act's certificate, since the new epoch has none yet. And the blank ones, which stay out of consensus until they have some of the ledger, now name the recovery as the cure themselves.

**Sets from before 0.6.** Vouching once more at each validator would not do for those, since one liar and its three victims are half of seven. Nor does a disk show whether it ever took a snapshot. So each validator adds up the seals' nullifiers under a salt of its own, and compares that with its set. That takes nobody's word, and needs no peer to have been upgraded.
