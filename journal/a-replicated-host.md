# A host on three machines

**Decision:** run the wallet group around the whole host, with one log for all its stores. A lone wallet is the group with one store. [Three earlier steps](towards-a-replicated-host.md) prepared it, and [the manual](../docs/operators/host-group.md) says how to use it.

| Option | Verdict |
| --- | --- |
| One log for every write, mail included | Chosen. Every table is covered, sessions too. It costs about 7 kB a request for each follower |
| Replicate only what the ledger lacks | A twentieth of the bytes. But about 100 tables, which share atomic batches, would have to be sorted into two kinds, and standbys would have to run wallets |
| A database | Wallets read synchronously and their stores are encrypted, so it could only hold the log that we have |

## The design

**Stores.** A group has a *main* store, and any number of *side* stores, which begin and end by entries of the log. A host's main store is its register. The mail and each member's store are side stores.
Each side store records the last entry that it took, and the main store records which that should be. The main store passes an entry only once the side stores have synced it, so after a crash no side store is wrongly taken for current.

**One member stops no other.** A side store that is behind, damaged or unwritable is *lacked*. Its batches wait in memory while a copy is fetched, 28 stores at a time, and the leader keeps the lead unless it lacks over 16.
Long batches take turns in the log, with at most 2 MB of them uncommitted, so an upload delays no neighbour's request.

**The register** holds the small files that a lone host keeps beside its stores: seeds, flags, invitations, endings and the operator's token. We had planned to move a lone host onto it too. One interface with two backings left the layout of 0.6 untouched, so no host has to be converted.
A backup enters a group as ordinary batches for a new side store, and its member is seated last.

**`form`** gives the other two machines only the register. They fetch the stores as an empty disk would, so forming uses a path that must work anyway.

**Links.** Everything but copies travels in cells of a fixed size, one every 20 ms. That adds about 20 ms to a round trip, and 0.4 MB/s for each follower. [Privacy](../docs/privacy.md#a-host) says what still shows.
A wallet's group is not padded. Timeouts follow the round trip that the members measure.

## Wrong guesses

| We thought | What happened | Now |
| --- | --- | --- |
| One connection carries the log between regions | After a takeover, commits took 1.3 to 2.5 s until CUBIC had opened its window | Cells take any of 32 connections, and are put back in order |
| Clients find the new leader at once | Their first probe waited 500 ms, which missed far machines and cost about 2 s | A late answer to it counts |
| A hung disk shows as a hung store | A side store gets 30 s, since one member's work may be long. So a leader with a hung disk stayed for 33 s | A log write that takes 3 s is enough, and the same fault took under 4 s |
| Padding is cheap on any link | At 4 Mbit/s it filled the link, and a machine did not get one store in 120 s | A link that falls a second behind has small cells for 30 s. The copy then took under 30 s |

The first two were found with 55 hosted members at 30 requests a second, with the leader killed in Frankfurt and the others in Singapore and Virginia. The slowest request took 8.0 s before, and all were final 3.9 s after the kill afterwards. The promise check found the last two.

The lead's home is off by default, since each return is a takeover that makes the proofs under way again. For the same reason a host holds no trials of faster leaders.

## At full size

The first runs with 10,000 members took 13 s for a takeover, and 21 s to get over a lone host's restart. [A large host's start](a-large-hosts-start.md) has the causes and the later runs.
Two empty machines fetched 10,000 young stores at once in 97.5 s, with no load, against a target of 600 s. That was one run.

## Tests

`scripts/faults --host-group` runs all 14 faults of a group against the host, under requests, files, approvals, loans, backups and firms that join. `sessions_last` is its one new check, and a joining firm fails the run if a step that was answered is lost.
Two storms of 90 s broke no promise. In the first, 13 firms joined.

That check has its own reader of seals, which knows no epochs. So a recovery of the ledger has a test of its own, `host_group_recovery_test.py`. Three firms draw throughout, at any machine. A recovery loses their answers, and the leader dies four times, twice with its disk. Every lost answer must be listed, the list must outlast a takeover, and each reference must commit once in the end.

`lending_test.py` forms groups from the hosts that 0.5 and 0.6 wrote, with their work open, and rebuilds them from their backups. `host_failover_test.py` keeps a clerk's page at work while the leader dies.
A group with two remote provers, behind the runbook's HAProxy with the PROXY protocol, was tried by hand through three kills of its leader. So were `pledger cluster start --hosted 3 --host-group` and the lead's return home. [HOST-30](bugs/HOST-30-a-stall-passed-for-a-death.md) says how the tests bear a busy machine.

## What is left

- The targets at full size, as [a large host's start](a-large-hosts-start.md#what-is-left) lists them.
- A store whose write fails on all three machines keeps its batches only in memory. If all three then restart, it needs `restore`.
- A takeover waits for the slowest store's sync.
- A call with many requests still pays a round trip to confirm the lead.
- The runbook's blocks are tested for wallets only.
