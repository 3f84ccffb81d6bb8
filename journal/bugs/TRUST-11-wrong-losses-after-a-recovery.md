# TRUST-11: a wallet's list of lost answers is wrong after a recovery behind a partition

**Open, and rank 1.**

Four of nine validators are recovered while the other five go on committing behind a partition. The wallet turns back, lists its lost answers, and asks for them again once an administrator has confirmed.
A wallet rebuilt from the seed should then have just the draws that the clerks recorded.

    OPEN_BUGS=1 ctest --test-dir build -R disasters_test

Five runs reached that check, three of them with a pause added before asking the wallet. One passed. One had 477 draws for 476. Three lacked draws that had been confirmed and were not listed as lost, such as the 33rd of about 1,200, which is near the start of the partition.

The cause is not traced. The first thing to try: `TurningBack::heed` compares only the kept seal's number and end. If the act makes that seal from the survivors' log, it may hold other transactions than the seal of that number which the wallet read. That could give both errors.

One more run stopped sooner, because the wallet closes its port while it reopens, and `pledger wallet recovery` does not wait for it.

The case does not fail every time, so it cannot be an expected failure. It is skipped without `OPEN_BUGS`, and is otherwise unchanged.
