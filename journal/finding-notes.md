# How a wallet finds its notes and their paths

All figures are from a shared machine with other work on every core, so CPU times are steadier than
elapsed times.

## The problem

A wallet may ask nothing that depends on what it owns, so it looks at every transaction: 2,000 a
second while it follows, and 16.7 million when it restores over 50 million notes. The targets are 5%
of a core, and 60 s on four cores (180 s for a bank).

## Tags or trial decryption

From `notes_bench`, for seals of 500 rows. An exporter has 40 counterparties, and a bank 3,040.

| For each row | Exporter | Bank | 16.7 million rows, by multiplying |
| --- | --- | --- | --- |
| Trial decryption under a one-time key | 38 to 50 µs | the same | 630 to 830 s of CPU |
| Tags, through OpenSSL's AES | 0.125 µs | 9 to 12 µs | 2 s; 150 to 190 s |
| Tags, with VAES (8e1989a) | 0.022 µs | 1.6 to 2.1 µs | 0.4 s; 26 to 35 s |

Commit 2ed624c builds trial decryption into the real wallet: each row has a one-time key, under which
the sender's id is encrypted for the receiver. The follower's tests pass on it. With
`bench/wallet/run 1500000`, half a million rows, one run each:

| | Tags | Trial decryption |
| --- | --- | --- |
| CPU for an exporter's restore | 2.1 s | 29.6 s |
| CPU for a bank's | 4.0 s | 31.7 s, for 17% more rows than the exporter's |
| Following 2,000 tx/s, of a core | exporter 0.5 to 0.8%, bank 1.2% | 10.1 to 11.1% for either |
| Bytes a transaction | 242 | 274 |

So it misses both targets for following, and by multiplying takes about 230 s on four cores to restore
over 50 million notes. Tags cost in proportion to counterparties, so without VAES they would lose to
it for a bank with more than about 13,000.

OpenSSL's tags met every target for one wallet. The VAES path came from the benchmark, where 3,040
wallets share a machine and test 490 million pairs a second at the peak. It was 125 lines of
hand-written AES rounds, and has been removed; 808e195 still has it. Timed again side by side, on a
loaded machine, a pair took 0.6 to 0.7 ns with it and 2.9 ns without. By multiplying, removing it costs:

| | With VAES | Without |
| --- | --- | --- |
| A bank that follows 2,000 transactions a second | 0.4% of a core | 1.8% |
| A bank's restore over 16.7 million rows | 35 s of CPU | 150 s, over its 32 cores |
| All the benchmark's wallets together, at 2,000 transactions a second | 0.3 core | 1.4 |
| The same at 20,000 | 3 cores | 14, over nine drivers |

No party would notice, and the benchmark can have more drivers.

## Whole restores

`bench/wallet/run`: a real wallet on four cores, over HTTPS from a stand-in server, with 33,334 seals
and 16,000 requests of its own from the first seal on, so that it fetches all 16 GB.

| Load average on 32 cores | Exporter: elapsed, CPU | Bank |
| --- | --- | --- |
| 14 to 19, OpenSSL's tags (893f39d) | 30.7 s, 55 s | 51.6 s, 187 s |
| 58 to 77, VAES (80b8794), two runs | 60.0 s, 54 s; 55.6 s, 46 s | 79.6 s, 89 s; 76.8 s, 78 s |

In the second row the wallet got about one of its four cores. Tags are under 4% of an exporter's
work; I had expected them to matter more than moving and hashing the bytes.

## What else had to change

- **Public fields were copied whole for each seal**, since `outstanding` changes in every one and
  sits beside 3,040 members. Each field is now shared until it changes. This was reasoned, not timed.
- **The genesis would have made every wallet read detail files for ever.** Opening notes are
  transactions under the member's key that its wallet did not make. So everyone reads the genesis's
  detail file, and it triggers nothing.
- **Fixed ranges choked a slow link.** Four ranges of 2 MB were hedged and timed out, and the copies
  slowed the rest. A test at 100 kB/s caught it; ranges now shrink to half a second each.
- **A bank took 1.6 s to start**, reading again up to 750,000 rows since its last saved cursor. It was
  then saved after 100,000 on average, and now after 50,000 at most.

## When a restored wallet stops reading details

A wallet needs the detail row of any transaction of its own that it did not make, and must not ask for
that row alone. At first it read every detail file for ever from the first such seal: 963 bytes a
transaction against a target of 256. That showed a relay one seal with a transaction of the member.
Only the last option below was built, and the next section replaces half of it.

| Option | Why not |
| --- | --- |
| Stop after some time without such a transaction | The stop dates the last one, and each new start shows another |
| Stop at fixed seals | A second copy shows one seal in each period, without bound |
| Read all details in every restore, and then stop | It shows nothing, but a store cannot tell new from lost. Every new wallet would fetch four times the bytes, as would 3,040 wallets in a benchmark's first seconds |
| Put the own box in the scan file | Every wallet pays 528 bytes more |
| **Stop once, 72 seals after the start; begin again only for good** | Chosen |

A lost store's transactions name a root from before the start, so they commit within the window of 64
seals or never. Eight more allow for a validator that lags. Exactness does not rest on that number: a
later transaction just turns the reading on again. The price is that a store which is restored and
then meets a live copy shows two seals where it showed one. A restored exporter and bank now follow at
241.6 bytes a transaction, from 18 s after their start.

## Where a wallet resumes, and where details begin

While writing the above I saw an older leak. The cursor is saved at seals with something for the wallet, so
its first request after a restart often named one. At first I only documented it. By the same
standard the rule above leaks too: details begin at the member's first transaction, or at the first after a backup.
Commit 341921b mends both. Of the other options, I ran those marked "tried" as small changes against the new tests.

| For resuming | Outcome |
| --- | --- |
| Round the cursor down | The rounded seal still says in which stretch the last finding was, unless every stretch is saved |
| Go back a fixed time from the clock | A wallet that was down for longer must go back further, to its own last save |
| Save only on a schedule | Notes and answers would have to wait for it, or every listener to cope with seeing a finding twice |
| A scheduled waypoint, and skip the seals up to the cursor unsearched (tried) | Three tests fail: the first detail request names the cursor |
| The same with every seal treated alike, and the waypoint written lazily (tried) | One fails: a wallet that has just found something syncs at once and an idle one a second later, so a crash in that second tells them apart |
| **Treat every seal alike, and sync the waypoint at once** | Chosen. That second shrinks to the time of a sync or two |

For details, I had rejected reading them in every restore because a store cannot tell new from lost. It
need not: a member has no transaction before its admission, which is public, so a new member reads few. Nor can a store tell
that it is an old backup, so every start reads them, until 72 seals after it. That removed a stage
from the store. The price is 963 bytes a transaction while catching up and for 18 s after each start,
and a first start over a long-admitted member's history costs as much as a restore. I halved the
distance between saves to pay for it. Wallets that share a feed, as only the benchmark's do, keep the old trigger.

Two copies that run at once still show one seal. The only cure that I know is for every wallet to read details
always, at four times the target. [Who learns what](../docs/privacy.md#what-a-wallet-asks-of-the-feed) lists that and the
timing that is left. The tests run in virtual time, where work and syncs take none, so they cannot see that timing.

`wallet_bench` over 5 million notes, on four cores at a load average of 60 to 170, three runs each in turn. I ran it also because a
restore over 50 million had taken 59 s on the loaded machine. CPU seconds:

| | 2f9b57c | Just before this change | With it |
| --- | --- | --- | --- |
| An exporter restores | 5.7, 6.5, 7.4 | 5.1, 5.2, 5.5 | 4.2, 5.2, 5.6 |
| A bank restores | 8.1, 9.8, 10.8 | 7.7, 10.0, 10.5 | 7.5, 9.5, 9.5 |
| An exporter starts | 0.15 to 0.21 | 0.16 to 0.25 | 0.15 to 0.23 |
| A bank starts | 0.24 to 0.39 | 0.37 to 0.41 | 0.23 to 0.37 |

So nothing had slowed, and I put the 59 s down to the load. Thirty restarts, spread over the stretch between
waypoints, took 0.10 to 0.20 s of elapsed time. After a stop of a minute at 2,000 tx/s they took 0.57 and 0.71 s, on loopback.
From 18 s after a start both wallets followed at 241.6 bytes a transaction.

## A driver's scanning

At 20,000 tx/s a driver's `scan` threads took 0.6 to 0.8 of a core for 250 wallets, and I expected tags
to be most of it. They run at 1.7 billion pairs a second, which for 247 exporters and 3 banks is 0.23 of
a core. A profile of one driver's share of that load puts most of the rest in the group operations and
key exchanges of its own 1,667 transactions a second, which those threads also build and seal. I found
no easy gain. The salts and tags are now copied into columns once for all wallets, which
[owned history](owned-history.md) needed; that was not timed by itself.

## The tree

A row for each node would be about 25 inserts and 25 deletes for each transaction. A whole path for
each leaf would be rewritten whenever a sibling completes. Neither was built. A leaf is stored once
with the siblings that are complete at its own seal, and later siblings are rows shared by all the
leaves beside them. A seal adds at most one such node for each level, which takes 48 checks to find.
An exporter with 16,000 notes scattered over 50 million has a 21 MB store.
