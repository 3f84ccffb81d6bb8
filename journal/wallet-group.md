# A wallet on three machines

**Decision:** replicate the store's writes with the validators' consensus core. Only the leader runs the
wallet, and a takeover is a restart.

The group was built in 929574d and the commits after it. **The runs made then were lost before they were
written down.** The options below are reconstructed from the code and those commits, and only the chosen
ones are known to have been built. The measurements were all made afterwards.

## The problem

A party's clerks depended on one process and one disk. In a fault test, 93 requests that had been answered 202
were lost with a replaced store. Approvals and clerks went the same way.

## Options

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What the log holds | Each atomic batch of the store's writes | Commands, such as "approve", that every member judges in log order | Every table is covered, a new contract's too, and no second state machine must agree with the wallet. The wallet already sends nothing before it is durable, so a deposed leader cannot send a withdrawn request |
| What followers do | Apply the log, and forward calls | Follow the feed too, to take over at once | A restart is a path that is already tested, and a relay hears from one machine only. It costs 0.15 to 0.3 s of a takeover |
| Proofs under way at a takeover | They are made again | Replicating attempts | Request keys already stop a second effect. It costs up to 1 s |
| How a read is known to be current | A second member confirms the lead before an answer leaves | A lease | It depends on no clock, so a paused leader is safe |
| A member that is far behind | A copy of the store | A snapshot message in the core | The core stays as the validators use it |
| A leader that reaches its peers and no relay | It resigns if another member reaches one (a47cb21) | Resigning whenever calls are late | An outage of the ledger would otherwise pass the lead round for ever |

## What the measurements changed

The busiest party sent 223 of 2,000 requests a second, over HTTPS from another machine. Each member had a virtual machine of 8
cores and the real prover, and five validators had 4 cores each. Figures are the p99 of that party's minute, in seconds.

| Version | One machine | Group | Leader killed | Paused | Cut off |
| --- | --- | --- | --- | --- | --- |
| As built (63af836) | 1.22, 1.23, 1.27 | 1.35, 1.39 | | | |
| A request is taken without first confirming the lead (039f33a) | | 1.34, 1.36 | 1.94, 2.03 | 2.48, 2.43 | 2.08, 2.14 |
| And callers share a sync, and a backlog takes every core (883590b) | 1.223, 1.240, 1.224 | 1.225, 1.235, 1.225 | 1.89, 1.78, 1.78 | 2.09, 2.09, 2.31 | 1.89, 2.05, 1.92 |

The last row is from another set of machines than the first two.

**A calm minute was 120 ms slower than on one machine.** We guessed at the round trip that confirms the lead, and taking it
out of a request's way gained only 20 ms. Each thread's CPU time showed the cause. Every call started a sync,
which in a group is a log write on three machines and a write to the store. With the network's own work that took
about 0.4 of the leader's 8 cores. The provers need all 8, so some proofs took up to 1.25 s, and the next one's start slipped by a whole gap. A caller
who waits for the outcome now leaves the sync to the one that must precede sending.

**A paused leader is the worst case,** since nothing closes its connections. The requests of the last 1.1 s, whose proofs
died with it, and those of the 0.6 s that the takeover takes, filled about eight transactions. They started one
gap apart, as at any other time. They now start together.

The group does not use the validators' [short election timeout](slow-leader.md#not-waiting-to-see). It would save 0.27 s of a
takeover, but a stall of 80 ms would cost every request under way a second proof. We did not try it.

## Runs that were lost to our own scripts

A first series gave the five validators only 2 cores each. They answered `busy`, and the calm minutes varied by more than
the difference that we sought. Its failovers, at 7b97912, had a p99 of 1.87 to 2.07 s for a kill, 2.31 to 2.47 for a pause and 1.93 to 2.03 for a cut.

In the later series a time limit often ended the other parties' driver before it had written its results. The group's waits are whole in every run
above, but the check of all answers ran only for eight of the last row's fifteen runs, seven of them failovers, and found every answer right. The first two
rows lack a third run, in which the limit ended the clerks' driver too. In one of those the other driver had [crashed](lost-site.md#a-crash-that-only-real-clocks-could-show).

## A healthy group that changed its leader

Once, with 32 tests running under sanitizers, a clerk who signed in at a follower was told that the leader had changed.

| Guess | Trial | Changes of leader |
| --- | --- | --- |
| Hashing the password stalls the member's loop | Three sanitized groups and their browsers on three cores, 42 sign-ins | None, and no loop woke 100 ms late |
| The machine is short of cores | The same beside 45 busy processes, 12 sign-ins | None |
| The disk is busy | Eight synced writes of 600 MB beside two groups, 30 sign-ins | None. This disk stayed quick |
| One sync is slow | `strace` delayed one `fdatasync` of the leader's log by 80 ms, in a sign-in | 3 of 3, and 0 of 3 after the fix |

A slow leader hands over after losing [four trials in a row](slow-leader.md), and a trial took the time of the leader's last write, however old.
A sign-in writes the throttle's count and then hashes, so nothing else was written, and one slow sync lost all four. After a trial that a finished
write has lost, the next now waits for another write. Forgetting a write's time after a while would also do, but would never replace a
quiet leader whose every write is slow. The failed run's logs were gone, so this is the only cause that we could reproduce, and not a proven one.

Two more changes make the clerk's answer independent of the cause.

**Calls wait for an election that is known to be under way.** They used to get `no_leader` 0.7 s after the last contact, which one slow vote or a
stall of the whole machine exceeds. A longer timeout would slow every failover from a member that is cut off. So a member waits up to 5 s only if
the term has risen, which takes a majority, or if its own loop woke late.

**A member repeats the calls that are safe to repeat.** Doing only that would answer a clerk's own first entry with `repeat: true`, and a clerk
wires nothing for a repeated acceptance. A `try_again` could also make two rounds. Comparing the entry's time with the call's would rest on
two machines' clocks. So each call has a random id, and the store keeps for two minutes what each id entered, in the batch of the entry itself.
A leader of 0.2 keeps no ids, so during an upgrade such a call is answered as if its client had sent it again.
Approvals and changes of clerks still get `no_answer`, since their second try would be refused as already done.

## Limits that the manual leaves out

- A leader also confirms its lead before it takes a call that could act outside the group's log, so a deposed one admits no clerk whom its successor removed.
- Only the leader knows the clerks, so a member reads a call's body before its credentials are checked, within the usual limits for one address.
- The member that gives a copy of the store holds it in memory for a moment.
