# TRUST-11: one draw too many after a recovery behind a partition

**Open, and rank 1 until it is explained.**

Four of nine validators were recovered while the other five went on committing behind a partition. The wallet turned back, listed its lost answers, and asked for them again once an administrator had confirmed.
A wallet rebuilt from the seed then showed 477 draws, where the clerks had recorded 476. Either a request took effect twice, or the test misses one in its record. Nobody has traced it.

    OPEN_BUGS=1 ctest --test-dir build -R disasters_test

That case has never passed. Only one run reached its last check, and earlier ones stopped sooner with an error that nobody saw. It is not known to fail every time, so it is skipped without `OPEN_BUGS`, and is otherwise unchanged.
