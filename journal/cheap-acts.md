# An act costs its change, and an exporter keeps only the banks

## The problem

Every act's seal held the whole public state, every wallet rebuilt the registry for it, and the registry was full at 65,536. `build/many_members` measures this with 200 banks.
The figures are CPU time from single runs on a busy machine. Release 0.4 ran the same program without its rows for stores and checkpoints.

| | 0.4, 30,200 members | 30,200 | 300,000 |
| --- | --- | --- | --- |
| The seal of one admission, in bytes | 4,360,605 | 13,746 | 13,746 |
| Of 1,000 | 4,818,146 | 443,930 | 443,930 |
| A suspension, in a validator | 13 ms | 0.4 ms | 0.3 ms |
| In an exporter's wallet | 89 ms | 1.3 ms | 1.0 ms |
| 1,000 admissions, in an exporter's wallet | 124 ms | 9 ms | 5 ms |
| A bank reviews one admission | 78 ms | 0.2 ms | 0.6 ms |
| An exporter's stored fields, in bytes | As a bank's, about 6 million | 124,642 | 124,716 |
| A bank's key exchanges at its start | 1.1 s | 0.13 s on all cores | 1.4 s, with 11 s of CPU |

The floor of a seal is its 101 signatures, 9,696 bytes.

| Change | What it gained by itself |
| --- | --- |
| [A registry that shares its memory](shared-public-state.md) | A suspension in a wallet: 89 to 0.9 ms at 30,200 |
| A scanner that meets only what has changed | 7 ms in every wallet at 300,000, for each change of members |
| No copy in the act's seal | 43 MB and 180 ms in every validator at 300,000 |
| A list of the seven unusable keys, in place of a trial exchange | 1,000 admissions in a wallet: 45 to 18 ms |
| An index of how names look | A review: 1,070 to 0.5 ms at 300,000 |

## Where the copies went

A new member skips to a copy of the state, so there must be some.

| Rule | Why not |
| --- | --- |
| With an act, once the changes since the last copy are as large as it | The pool's sum changes in every seal, so real acts, which are days apart, would all still carry one |
| A small copy with each admission, without the exporters | The ledger knows no contract, so it cannot tell what to leave out. A restore could not tell from it whether its member was there already, and a new bank needs the whole |
| **By the count of rows, at 16 bytes a row or less** | Chosen. It needs no state, and a state under 64 KiB still goes with every act |

The cost falls on newcomers. One reads the scan files from the last copy to its admission: at most 524,288 rows at 30,200 members, and 4.2 million at 300,000. A hosted firm reads nothing.
At 300,000 a seal with a copy still has 43 MB, once in 47 minutes of the first target's peak.

Validators had been reading the former governors out of the copy, after a restart and for a recovery. A seal that changes the governors now names the former ones.

## Checkpoints

Each checkpoint copied every field on the thread that replays, and each coded segment hashed them all too. A checkpoint now shares the fields, is encoded on the thread that saves it,
and in format 3 has a hash for each field. That holds up replay for 0.01 ms, or at 300,000 members for 32 to 42 ms the first time after they change.
The file still holds the whole state, so 300,000 members add 43 MB to each checkpoint and snapshot that is written.
That goes around the page cache a little at a time, so that no sync of the log waits behind it.

A seal's copy of the state listed every entry before it encoded them, on the thread that replays. Encoding straight from the fields cut that from 219 to 76 ms at 300,000 members, in one run on a busy machine.

## Depth 20

A deeper tree would have another root, and the switch of formats is no act, so nothing could have written that root. Above level 16, a node with nothing to its right is therefore its own parent.
A record holds its id, and leaves and nodes are hashed apart, so the shorter path proves no less.

## What an exporter keeps

It needs its own record and the banks', their paths, and the path of the next free place. Admissions it can follow from those. A change to a record that it has dropped it could not,
and asking for that record would single it out. Keeping every leaf's hash needs no change of format, but is 32 MB at a million members.

So each such change also publishes the old record with its path. The wallet checks those against its root, makes the act again as any wallet does, and drops the record.

- They are listed by the new root, and not by member. A member can foresee an act about itself and lock itself in the same seal, which would have overwritten the act's entry and stopped every exporter.
- A member's own lock did not fit 1,024 bytes of transcript with a path. Format 3 allows 2,560, and still pads to 1,024, since a lock is public anyway.
- Up to 4,096 members every wallet keeps all, so that programs which list the members at today's size see no change.
- A newcomer holds the whole state until it is admitted, since only then does it know that it is no bank.

`pledger audit` still builds the registry afresh for each act, which takes over a second at 300,000.

## Dormant members under load

A tenth of the first target (4 banks, 300 exporters, 200 requests a second for 20 s, with `--prover delay`) ran once each way, on 6 cores of a busy machine. Every answer was right.

| Members | p99 | CPU seconds of 5 validators | Of relays | Of all wallets | Validators' memory |
| --- | --- | --- | --- | --- | --- |
| 304 | 1.208 s | 33.6 | 5.0 | 16.1 | 384 MB |
| 300,000 | 1.204 s | 32.6 | 5.2 | 18.1 | 1,238 MB |

The wallets' rise is probably the banks' search, which works out hints for dormant members too. That would be 0.024 of a core for each bank. The run was too short to meet a checkpoint or a copy.

A later run did meet a checkpoint: 1,200 transactions a second for 104 s, with 300,000 members. All five validators wrote their 45 MB to one disk at once. Around that moment the slowest answer took 1.06 s, against 1.02 to 1.09 in other seconds, and answers never paused for over 22 ms.
Its first 14 s were slow, up to 8.9 s, while other work filled the machine.
