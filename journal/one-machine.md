# The whole benchmark on one machine

## The problem

The peak, with 3,040 wallets on their own feeds, five validators and two relays, should run on one machine of 32 cores at a p99 of 1.25 s.

    build/pledger bench generate --workload W --seconds 30 --seed 1   # and 2, and 3
    build/pledger bench --workload W --results R --prover delay --step 10 --patience 15

The machine was 32 virtual cores of an AMD EPYC that ran nothing else, but its host had other tenants. The last column is
how long its cores waited for the host, in all, during a job of 90 s in the first row and 150 s in the others.

| Version | p99, s | p50, s | Waited for the host, s |
| --- | --- | --- | --- |
| The relay of our own (`1a563e7`) | 1.43, 1.76, **1.19** | 1.07, 1.12, 1.05 | 17, 77, 6 |
| Later, with the wallets' threads at nice 10 | 2.14, 3.06, 2.51 | 1.15, 1.27, 1.38 | 175, 187, 297 |
| HAProxy (`be87c90`), in turn with the row above | No run ended within 115 s | | 347, 272, 17 |

Every answer was right in the first two rows, and no request went unanswered. The second run of the first row was also profiled for 4 s.
The runs with HAProxy were stopped 52, 32 and 36 s after their traffic began, so only the first shows that it falls behind.

## Why the target is met only when the host is quiet

The run takes about 22 cores: the wallets 10.5, the verifiers 5.4, the relays 2.8, and the rest of the validators 3.
A relay sends each seal in two thirds of the time until the next, so by arithmetic about 28 are wanted while it does.
Some thread waited for a core for a third of the time, although 30% of the cores' time was idle. With so little room,
the p99 rose with the time that the host took away. That is a correlation in a few runs, and no single request was traced.

## What failed

We ran the wallets' threads below the validators and relays. When the priority was switched every 6 s within one run on a shared machine,
the p99 was 1.31, 1.22 and 1.47 s at nice 10, against 1.19, 1.42 and 1.60 s just before each. Whole runs there gave 1.25 and 3.17 s with it,
and 2.57 and 1.24 s without. The noise was larger than any gain, so the change was not kept.

Not tried: another allocator, although `malloc` and `free` take a ninth of the driver; and sharing wallets among the driver's threads
by the present cost of following, which `split` still puts at a quarter of an average wallet's work.
