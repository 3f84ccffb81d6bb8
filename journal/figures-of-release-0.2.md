# The quarter-end figures of release 0.2

These runs were published with 83c87f1, and made at 7d75d5e on 60 validators of 4 cores. A driver's wallets shared one feed, which real wallets cannot.
With 3,040 separate readers beside them, one run of 33 s held at 1.206 s, and three later ones took over 21 s. [Today's figures](../docs/performance.md) give each wallet its own.

The wallets own 50 million notes, and old history is coded. Each run has a fresh seed and lasts two minutes,
with `--headroom 5.5`, which makes the limits about those of a run of one minute. The leader is killed after 90 s.

| Case | Target | Three runs |
| --- | --- | --- |
| The first minute: draws, repayments and grants | 1.2 | 1.163, 1.179, 1.166 |
| Its maximum | | 4.06, 4.72, 4.36 |
| Its p99 from submission to commit | | 58, 78, 62 ms |
| The minute in which the leader dies | 1.5 | 1.167, 1.170, 1.155 |
| Its maximum | 3.5 | 2.24, 2.25, 2.40 |
| The longest time without a commit | | 46, 100, 69 ms |
| The most memory that any validator used | 2 GiB | 879, 936, 895 MiB |

The first minute's longest waits are for wallets that must merge small notes first. A leader that died in that
minute would therefore probably **miss the maximum of 3.5 s**. The ledger carried 2,780 transactions a second, over half of
them merges.

Release 0.1 (9cc2a9f) was timed alternately against this one, on a young ledger. Its benchmark was patched only to
give each party the same cores. Its backlog grows for as long as the traffic lasts, so each run had only 10 s.

| | Release 0.1 | Release 0.2 |
| --- | --- | --- |
| Wait | 45.2, 44.3, 44.2 | 1.185, 1.185, **1.207** |
| Submission to commit, p99 | 38, 39, 38 ms | 44, 45, 76 ms |
