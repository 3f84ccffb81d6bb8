# Sampling proofs

## The problem

Two operators verify each proof, so two can pass a bad one, and a certificate would then cover it. Nothing recorded who they were.

## What we built

Each validator draws from the proofs that commit, with the chance `min(1, 100 / rate)`, and verifies at most 125 a second, which is a quarter of a core. With `h` sound validators that replay it, a bad proof is caught with the chance `1 - (1 - 100 / rate)^h`.

| Transactions a second | 58 sound | 29, if a lying leader shows it to no more than it needs | 3 |
| --- | --- | --- | --- |
| Up to 100 | Always | Always | Always |
| 500 | Over 99.99% | 99.8% | 49% |
| 2,000 | 95% | 77% | 14% |
| 20,000 | 25% | 14% | 1.5% |

This is arithmetic. `Sampling.KeepsToItsShareOfACore…` checks one validator's chance and its pace.

| Chosen | Not chosen | Why |
| --- | --- | --- |
| A share of a core | 5% of proofs | That is two cores at 20,000 a second |
| Draw from what newly commits | Draw as bodies arrive, which is earlier | Liars could thin the sample for nothing, with bodies that never commit |
| A chance that follows the rate | Verify until a budget is spent | Liars could spend it with a burst, and put the forgery last |
| No signature waits for the sample | Sign only once one's own sample is done | That holds back only the finder, while the fastest 29 sign. To be sure, all would have to wait for the slowest message, on every seal |
| The finder names a seal and a transaction | It sends the transaction | Anyone can put a bad proof beside a statement that committed. Each must verify the bytes in its own seal |
| Attesters' ids are kept | Their signatures | Those cover the whole batch, whose refused records no seal has. So the naming rests on many validators' records agreeing |
| The validators of one machine share one quarter of a core | A quarter each | 60 would take 15 cores, and they have one operator anyway. Each of 60 used 0.05 s in a run of 16 s |

## Limits

A seal may be certified a moment before its bad proof is found. The ledger then stops, and a recovery keeps that seal.
A batch's sum of ciphertexts is trusted as its proofs are, and is not sampled. Only the audit finds a false one.
