# The baseline

The first commit on which the main job ran from end to end, tagged `baseline`:

    292ee973be95acca557686a4886e7a411dcf9d15

It is not the simple design that we had planned for this point. The measurements made before the
design already showed that a leader which carries bodies saturates near 6,000 tx/s, so the first
version spreads bodies around the leader, shares proof checks between two operators, and uses counted
and shared notes. None of it had been profiled or tuned. The simpler designs were built afterwards,
to compare; their journal entries name the commits.

## Figures

`pledger bench generate --seconds 20`, then `pledger bench --prover delay --validators N`: 3,040
parties and 40,133 requests at 2,000 a second, with two relays, all on one 32-core AMD EPYC machine.
One run each. Compilers were running beside it (load average 18 before the first run), so the figures
say little more than "far too slow".

| Validators | Ledger tx/s | Entry to answer, p50 | p99 | Submission to commit, p99 | Proved again | Answers |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1,270 | 1.69 s | 4.04 s | 1.37 s | 0 | all right |
| 60 | 354 | 17.5 s | 59.7 s | 14.1 s | 6,416 | all right |

With 33 parties at 100 requests a second, the same build had a p99 of 1.029 s. So the design was
sound and the trouble was CPU: the run on 5 validators used 640 core-seconds, of which proof checks
explain 110. Opening the wallets took 14 s.
