# The public state is a value that shares its memory

## The problem

At 30,040 members each wallet of the benchmark took 19.7 MB, 7.3 MB of disk and 1.6 s to prepare, nearly all for its own copy of the members. A change to one
record copied that whole field, and rebuilt the registry three times: for the seal's view, for the state before the act, and for the act's script.

## In memory

| Option | Why not |
| --- | --- |
| The library immer | Debian 12 does not have it |
| A treap with a hash in each node | Members choose some keys, and could grind them into one long branch |
| **Sorted runs of at most 128 entries, under one list** | Chosen: `base/shared_map.h` |

A change copies the list of runs, so it is not quite independent of the size. A suspension costs a bank 0.3 ms at 30,200 members and 1.2 ms at 300,000, where release 0.4 took 89 ms
at 30,200. A third level was not worth it. The price is the first load, since the indexes are no longer hash tables: reading the genesis of 30,200 took 48 ms, and now takes 67 to 99.

Two versions can list their differences by passing over the runs that they share. That replaced the bookmark's two maps of unsaved changes, and the scanner's counter for each member.

## Between wallets

The first design stored each large field once under a digest of its content, with deltas, and wrote them into each backup. It was meant for hosts, and was dropped unbuilt,
because a hosted wallet reads its host's view and stores no public state at all. What remained is the benchmark, whose wallets each read the feed.

Persistent structures alone do not do for those: two wallets that apply the same admission get two copies of every run that it touches. So `wallet::Commons` keeps the state after each recent act
under its seal's hash, and a store holds only how it differs from one base. A store that is opened without that base reads the public part of the ledger again, and keeps all its own.

| At 30,200 members | Bytes of fields in the store | To load them, from a store in memory |
| --- | --- | --- |
| A lone bank | 6,188,106 | 114 ms |
| A wallet that shares | None | 0.03 ms |

The figures are CPU time from single runs of `build/many_members`, on a busy machine.

## The genesis

Every new store fetched the genesis's detail file, which for a test ledger of 30,000 exporters has all their openings. Now only a founder does, as with any other seal since its admission.
That showed a race: a wallet that met a bad act while the details were on their way never applied the seals before it. It now does.
