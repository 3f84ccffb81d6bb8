# LAG-8: a light wallet behind mail ignores `wait`

**Open. Found by** the tester of clients, on release 0.5.

**How it showed.** After 70 single grants, a listing and a draw-and-pay with `wait=1` each took 32 s, while a draw was answered at once. Neither was entered until the mail was in. The listing needs no mail, and the pair should have got 202.

**Cause.** `with_fresh_seal` waits for the head before the request is entered, and `give_up_if_cut_off` in the API's `context.cpp` ends that only in an outage. LAG-3 has another cause, in the outbox.

**Fix to try.** Bound that wait by `wait`. Then enter the pair for the judge to decide, and judge a listing by the tip.

**Test.** `bug_LAG_8_*` in `tests/bugs`, which is expected to fail.
