# Making the feed yield to votes

## The problem

With 3,040 subscribers at 2,000 tx/s, each of 60 validators sends 51 copies of a 120 KB seal four
times a second: 200 Mbit/s on the link that carries its votes. Commit p99 rose to 91 ms. That run had
the subscribers on the wallets' machines, about 1 Gbit/s on each, so part of the rise may not have
been the validators' at all.

No bytes were cut. A row is hashes and ciphertext, and a wallet that fetched only the boxes whose tags
it knows would tell the server when its member is paid.

## Measured

One validator with 51 subscribers, at 2,000 tx/s with the verifier's cost taken out, behind a bridge
that `tc tbf` held to 300 Mbit/s, with 1,500-byte packets. Small datagrams stood in for votes, and the
table has their one-way delay. Runs lasted 16 s, on a shared machine with a load average of 60 to 90.
Every run at raised priority is listed.

| Pacing | Delay p50, ms | p99, ms | Packets dropped | Longest lag, s |
| --- | --- | --- | --- | --- |
| Each seal's replies over 230 ms | 1.30 | 18.2 | 1,962 | 0.41 |
| The same, and the kernel spaces each reply's packets (`5454e81`) | 0.59, 0.43 | 19.7, 20.0 | 3,107, 2,736 | 0.55, 0.57 |
| At the recent demand, about 400 ms at most | 0.86 | 8.9 | 11 | 1.21 |
| The same, and the kernel | 0.46 | 2.7 | 0 | 0.92 |
| **At the recent demand, 330 ms at most, and the kernel** (`0d102a8`) | 0.38, 0.58 | 3.1, **21.8** | 0, 11,607 | 0.67, **2.40** |

The bad run of the last row was not traced. A stall in commits would explain it: a seal several times
the usual size must still leave in 330 ms, which overruns the link. The target itself, on 60 machines
with 1,500-byte packets, was not measured here. [Sixty machines](sixty-machines.md) has a run at a third of that size.

## Wrong guesses

- We thought that the burst of one reply was the trouble. Spacing its packets halved the median and
  left the tail. A log of the pacer showed seals of 68 to 214 KB around a mean of 120, each sent in the
  same time, so the large ones overran a link that carries the mean easily.
- Shaping the validator's own interface showed almost no delay, probably because TCP keeps little in
  a local queue. The queue has to be on another hop.

## The leader

Every commit crosses the leader's link, so it keeps eight subscribers and answers the rest with 503,
on which wallets and relays go elsewhere. The gain is only reasoned. The first version also refused
closed seals while eight polls were held, which the simulator found in about one seed in 3,000.
