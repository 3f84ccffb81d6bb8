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

Trial decryption was built only as that loop, not into a wallet. It would take 8 to 10% of a core to
follow, and 160 s or more to restore on four. Tags cost in proportion to counterparties, so without
VAES they would lose to it for a bank with more than about 13,000.

OpenSSL's tags met every target for one wallet. The VAES path came from the benchmark, where 3,040
wallets share a machine and test 490 million pairs a second at the peak. It is hand-written AES
rounds, which we otherwise avoid: it handles only tags, and a test holds it to OpenSSL's answers.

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
  detail file, and it triggers nothing. A restored wallet does pay 963 bytes a transaction from then
  on, against 241.
- **Fixed ranges choked a slow link.** Four ranges of 2 MB were hedged and timed out, and the copies
  slowed the rest. A test at 100 kB/s caught it; ranges now shrink to half a second each.
- **A bank took 1.6 s to start**, reading again up to 750,000 rows since its last saved cursor. It is
  now saved after 100,000 on average.

## The tree

A row for each node would be about 25 inserts and 25 deletes for each transaction. A whole path for
each leaf would be rewritten whenever a sibling completes. Neither was built. A leaf is stored once
with the siblings that are complete at its own seal, and later siblings are rows shared by all the
leaves beside them. A seal adds at most one such node for each level, which takes 48 checks to find.
An exporter with 16,000 notes scattered over 50 million has a 21 MB store.
