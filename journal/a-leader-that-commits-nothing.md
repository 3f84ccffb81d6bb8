# A leader that commits nothing (NET-7)

## The problem

Followers left a leader that left a batch out of its log, dated an entry ahead, or ignored its own removal. One that logged everything and committed nothing kept the lead, until every other operator blocked it in a firewall.

## Options

| Option | Why not, or why |
| --- | --- |
| Leave when work has waited five seconds with no new certificate | Certificates need no leader, and a validator whose feed nobody reads gets only some of them. A new leader would cure nothing there |
| Leave when the commit index has stood still | A liar could commit one empty entry every four seconds |
| **Leave when what the log held five seconds ago has not committed, or what had committed is not sealed** | Chosen. A follower also leaves a leader that sends no entries and keeps it out of service, as by claiming to lack a quorum |
| Also bar that validator from elections for ten minutes | Not built. A follower already ignores it for long enough to elect another, and it can lead again only once that one fails. It then costs another five seconds |

Leaving changes nothing unless a majority leaves together, and a follower waits ever longer between its tries. So one slow follower, or a ledger that is slow everywhere, causes few elections.

## Tests

`ACrookedLeader.IsLeftIfItCommitsNothing`, `IsLeftIfItNeverCommitsASeal` and `IsLeftIfItClaimsToLackAQuorum` failed without the new rule. With it, another validator leads within 8 s of virtual time. 600 seeds of the simulator with a liar broke no promise.

## What is left

A leader that shows each follower another history can still split their signatures, which takes a recovery.

NET-7 also reports that validators, hosts and groups' followers were still growing after a soak of 26 minutes. That has [its own entry](bugs/NET-7-memory-that-was-still-growing.md).
