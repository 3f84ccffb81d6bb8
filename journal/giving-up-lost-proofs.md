# Giving up lost proofs at once

## The problem

The case `near-limit` had a p99 of 1.88 s against a target of 1.7. The model had 1.68 to 2.02 s over six seeds, so the miss was the wallet's and not the machine's.

We traced every request of two seeds that took over 1.7 s. Those were 417 and 525 of 40,000, and the target allows 400.

| Why it was late | Seed 1 | Seed 2 |
| --- | --- | --- |
| It waited for notes | 266 | 280 |
| It came in the first two seconds | 44 | 139 |
| Its own proof was dropped | 107 | 106 |

A grant that lifts a refusal is read at some moment during that refusal's proof. The wallet noticed only when the proof ended. Until then it built further jobs on the lost one, and each of those gave its requests up only at the end of its own proof.

## The change

When the books change, the judge looks at the jobs that are still being proved. One whose refusal is now lifted is given up at once, with all that rest on it, and their requests go into the next start. A second try is left alone until it is known which gains count as coming after it, or it would starve.

A relay sees no more than before. A proof that is given up within its silence now makes no call at all, where it used to make one with no transaction after it.

## What it gains by itself

These are p99 and longest waits in seconds from `planning_bench`, on virtual time, with and without only this change. Every answer was right, and the proofs for each request changed by at most 0.001.

| Case | Before | After |
| --- | --- | --- |
| `near-limit`, seed 1 | 1.73, 4.05 | 1.63, 3.80 |
| Seed 2 | 1.95, 4.22 | **1.72**, 3.78 |
| Seed 3 | 1.70, 3.97 | 1.65, 3.62 |
| Seed 4 | 1.83, 4.11 | **1.71**, 3.73 |
| Seed 5 | 1.68, 4.69 | 1.61, 3.88 |
| Seed 6 | 2.02, 3.87 | 1.70, 3.38 |
| `limit` | 1.86, 4.50 | 1.80, 3.55 |
| `tight` | 2.15, 3.49 | The same |
| `race` | 1.27, 15.0 | The same |

We looked at seeds 1 and 2 before the change, and at no others.
`FullLimit.NoRequestWaitsLong…` had failed in round 110 with 11.0 s against its 10, and now passes in the eight rounds that we ran, which include 105 and 110. It also takes a third of the CPU time, since fewer jobs are made in vain.

## What it costs

A prover cannot be stopped, so the lost proof keeps its core until it ends, as before. The judge reviews each refusal that is being proved once more for each seal that changes the books.

## What is left of the tail

- A draw needs room that another transaction holds, and came more than 450 ms after that began. It waits for the change. A longer silence would let it replace that proof, but the Confirm would then come too late.
- A test genesis gives each firm eight equal notes of room, and a draw for over three quarters of that needs a merge first. A wallet that has been idle for 20 s has six.

## What we did not change for four programs

In `far-programs` the model has p99s of 1.35 to 1.63 s over eight seeds of 20 s, and 1.34 once a run is longer. All the excess is in the first turnaround, when eight notes of room must serve 14 starts. The distance study's rig leaves out its first five seconds, and this case does not.
Spacing a far wallet's first starts by 200 ms would end that. It would also make every party's first seconds of a peak slower, and `world` is the main job.
