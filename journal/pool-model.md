# The pool as conserved notes

The pool is one shared state, and its updates must neither queue nor show who made them. The options
in the table were weighed by argument; only the last was built.

| Model | Why not |
| --- | --- |
| A public counter of what is drawn, with a bounded add | Commutes, and publishes every amount |
| One hidden remainder that each draw proves against | Each draw makes every other proof stale: one a second. And a yes or no against it lets anyone find it by trying amounts |
| An encrypted account for each member | Shows the account, and an incoming grant spoils a proof in progress |
| **Notes of room, drawn and cash, with conservation** | Chosen |

With conservation nothing competes: room exists only as notes that add up to the capacity, so a draw
proves only that its own member has room. The price is that limits cannot be oversubscribed. Cash is
there so that nobody repays by saying so: repaying burns what a draw made or a bank paid in.

Every transaction still updates the one pool, by adding its encrypted change to `outstanding`. A
property test puts 30 requests of all five kinds on the real ledger in 100 random orders, with seals
at varying places, and gets the same verdicts and fields each time.

## Governance without stopping

The registry is a set of valid roots, not one value, so admitting adds a root and spoils no proof.
Suspending must spoil them, or a suspended member would draw for another 16 s. We could not spoil
only that member's: the transcript would have to name it. Reinstating clears the roots as well, since
a refusal for being suspended is final, and could otherwise commit after the suspension had ended.

Measured with `build/under_load DIR admit|suspend|auctions` beside `pledger bench --dir DIR
--prover delay --no-sharing`: 340 parties, 28,278 requests offered in 14 s, every answer right. Other
work kept the 32-core machine at a load of 60 to 90, so the ledger carried only 750 to 1,700 a second
and the waits (p99 of 11 to 34 s, with or without acts) say nothing. The counts of proofs made again:

| Beside the traffic | 5 validators, 2 verifiers | 3 validators, 1 verifier |
| --- | --- | --- |
| Nothing | 100 | 0 |
| 8 admissions | 0 | 0 |
| One suspension | 4,983 | 2,954 |
| Auctions, 5 bids at once for 3 places | 1,014 (60 auctions) | 0 (140 auctions) |

In the first column validators answered `busy` thousands of times in every run but the admissions,
and we take the 100 and the 1,014 to be roots that went stale in the queue; we did not check. In every
auction exactly three bids committed. At 300 requests a second, which the machine could carry, p99
from entry to answer was 1.033 and 1.037 s alone, and 1.067 s twice beside about 270 auctions. Those
come in bursts of 50 proofs, which are 100 ms of verifying that pool transactions can queue behind.

On a quiet machine at the full 2,000 tx/s ([figures](figures-of-release-0.1.md)), auctions made nobody
prove again, and a suspension or freeze about 2,500: the 1.25 s of traffic from starting a proof to
seeing the next seal. The larger counts above did not come back, so we put them down to the queues.

## Who holds which share

A genesis needs "the hidden shares add up to the capacity", checked by validators that know nothing
of credit. The ledger could already add ciphertexts and compare a field, so an opening adds a
Pedersen commitment dressed as a ciphertext, and the act ends by comparing. No new query was needed,
and the test genesis and a raise use the same steps. The test genesis for 3,040 members, about 12,000
transactions, measured 0.33 s on 32 cores and 4.8 s of CPU.

A blinding is fixed by the draft, so a bank that corrected a mistyped share and published both
openings would show the difference. The first version only warned. Now the tool remembers the share
and refuses another.

## Naming the seal at which the total opens

The obvious design has the act name a past seal and its ciphertext. But a bank's wallet must not take
the majority's word for the ciphertext, or the majority could name one transaction's addend. To check
a past seal, a wallet must keep the total of every seal (27 MB a day at four seals a second) or read
the chain again. So an act names a time, and each wallet notes the total when that seal passes. A
restore finds the same list. What is lost is opening a quarter-end that nobody thought to name.

The interval counts from the last seal that could be opened, not the last that a wallet gave a share
for. A wallet's own memory of its shares would not survive a restore, or a second copy.

## Finding the total

Opening gives the total times the generator. Baby steps and giant steps with a table sized for the
capacity would make a small total in a large pool slow, so the table doubles as it goes. For a
hundred billion that is 8.6 million point encodings in place of 6.3. On the same busy machine it
measured 67 s on one thread (56 s of CPU), 25 and 18 s on four, and 13 s through a wallet's command
line on all cores at low priority, shares included. So one core missed the aim of 60 s.

Nearly all of that was the square root in each encoding, and the table needs only a fingerprint. The
square of x·y is the same for the four curve points behind a group element, and thousands of points can
share its one division. That brought one thread to 15.6 s (one run, at a load average near 100). The
price is reading libdecaf's limbs, which it calls internal: each batch checks X·Y = Z·T, and every
candidate is confirmed by libdecaf itself, so a change of layout cannot give a wrong total.

The fingerprints were later removed with our own field arithmetic, since that check would have stopped
a bank's wallet under a libdecaf with another layout. The search uses encodings again, and is about
four times slower. It runs once a period, on all of a bank's cores.
