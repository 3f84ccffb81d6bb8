# Proof checks are shared

## The problem

A proof takes 2 ms to verify. If every validator checks every proof, the peak uses four whole cores
on each, ten times the peak uses forty, and adding validators adds nothing. If only the origin checks,
one bank can admit a forged transaction.

## Options

The number is set in the genesis, so all four run on the same code.

| Verifiers | Cores on each of 60, at 2,000 and 20,000 tx/s (arithmetic) | A bad proof needs |
| --- | --- | --- |
| 1 | 0.07 and 0.7 | one operator |
| **2** (default) | 0.13 and 1.3 | two operators |
| 3 | 0.2 and 2 | three operators |
| all | 4 and 40 | nothing admits it |

All four were run once with 7 validators at 300 tx/s for 9 s, on one machine that other work kept
overloaded (load average 63 to 82, rising from row to row). The CPU figures hold; the waits are mostly
the machine's, and show only that more verifiers suffer more when CPU is short.

| Verifiers | Verifying CPU on two of the seven | p50 | p99 |
| --- | --- | --- | --- |
| 1 | 0.8 s, 0.8 s | 19 ms | 51 ms |
| 2 | 1.7 s, 1.9 s | 53 ms | 175 ms |
| 3 | 3.4 s, 1.7 s | 65 ms | 197 ms |
| all | 5.4 s, 5.4 s | 1,023 ms | 1,494 ms; a quarter were answered `unknown` |

Then once each on 60 machines of 4 cores at 10,000 tx/s. These cover 6 s from a cold start, because our
script stopped the relays early, and the machines' hosts were busy.

| Verifiers | Verifying cores on one follower | Submission to commit, p50 | p99 |
| --- | --- | --- | --- |
| 1 | 0.33 | 75 ms | 187 ms |
| 2 | 0.75 | 67 ms | 230 ms |
| 3 | 1.36 | 92 ms | 409 ms |

The second verifier costs little waiting, since it works beside the first. `all` cannot run on four
cores even at 2,000 tx/s. Five validators of 8 cores carried that, with 4.3 cores each on proofs, a
p50 of 49 ms and a p99 of 172 ms. On other machines, and with [checks as records
come](checks-as-records-come.md), three runs had a p50 of 21 to 23 ms and a p99 of 38 to 48. We cannot say how much of that gain is the machines'.

With two, on 60 machines 2 ms apart, a batch had its signatures in 4.2 ms on average at 2,000 tx/s,
which is the round trip and one proof. One batch in 300 needed a second request, in a run in which 29
validators were killed. Near 18,000 tx/s it took 21 to 44 ms, and 2% more proofs were verified than
the two for each transaction.

Proofs stay in the seals and `pledger audit` checks every one, so operators who lie together are found
out afterwards.

## Choices within it

- **The origin and the co-signer verify at the same time.** Checking first would spare the co-signer
  the bad proofs, and cost every good one 2 ms.
- **A signature names the bad records** and covers the whole batch, so one forged proof costs its
  neighbours no second round. The body's id covers the signatures, or two copies of one batch could
  leave out different records on different validators.
- **Only the origin's own verdict is `invalid`.** If just a co-signer objects, the answer is `unknown`,
  so a faulty co-signer cannot make a wallet give up a good transaction.
- **Pending records are matched by all their bytes**, not by id. The id leaves the proof out, so a
  forged copy that arrived first would otherwise have lent its `invalid` to the real one.
- **Everyone checked both signatures** at first. [Tags](cheap-bodies.md) have since taken their place.

## Choosing a co-signer

This is the first design. [Pings and declines](checks-as-records-come.md) replaced it.

An origin keeps, for each peer, how much later than its own check the peer's came. It draws evenly
from the peers within twice the tenth percentile, plus 4 ms. A record halves every 10 s, so a peer that
was slow is tried again. Always taking the quickest would send every origin to the same few.

The second request goes out only after the origin's own check has finished, and waits as long again.
A fixed timer would double the work exactly when every verifier is busy.

Two mistakes showed in a test on virtual time, with three sites of three, 80 ms apart, and 80 batches:

| Version | Second requests |
| --- | --- |
| Lateness counted from the start of the batch, and a limit of twice the lower quartile | 28 |
| Lateness counted from when that peer was asked: a near peer that won as the second had been charged for the first's delay | 47 to 63 |
| The tenth percentile too: with only a quarter of the peers near, the quartile was itself a far one | 12 at most, in 15 runs |

A third showed when 60 processes were starved of CPU. Later waits were capped at 500 ms, so a first
wait of 4 s was followed by shorter ones, and one origin sent 34 further requests for 28 batches. Waits
no longer shrink.

## Priority

Verifiers first ran at nice 10. With compilers running on the same machine they got almost no time:
60 processes fell from 2,000 tx/s to 163 in one run, and a batch's check rose from 40 ms to 400 ms.
So they moved to nice 3, everywhere. In the next runs on 60 machines, near 18,000 tx/s, a body waited
6 ms to be unpacked instead of 2, and replay took 13 to 23 ms instead of 7. Those machines were also
slower, so the cause is not proven. Verifiers now run at nice 10 on a machine of their own, and at 3
beside other validators. A longer scheduler slice for them changed little in a small test of waking.
