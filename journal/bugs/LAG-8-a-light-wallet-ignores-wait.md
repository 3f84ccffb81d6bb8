# LAG-8: a light wallet behind mail ignores `wait`

**Fixed. Found by** the tester of clients, on release 0.5.

**How it showed.** After 70 single grants, a listing and a draw-and-pay with `wait=1` each took 32 s, while a draw was answered at once. Neither was entered until the mail was in. The listing needs no mail, and the pair should have got 202.

**Cause.** `with_fresh_seal` waits for the head before the request is entered, and `give_up_if_cut_off` in the API's `context.cpp` ends that only in an outage. LAG-3 has another cause, in the outbox.

**Fix.** A request now [waits for its mail by itself](../what-a-request-waits-for.md), so a call need not.

- An auction's move is entered at once. If the head's books reject it, the call waits for fresh ones only if the rows fit in its `wait`, and otherwise gets `catching_up`.
- A pair that the head's line would not take is entered for the judge to decide, unless the rows fit in its `wait`.
- The answer to a committed payment does not wait for its seal behind many rows. Its id is then null, as for any late seal.
- A statement that waits for mail says so, where it said that the ledger was out of reach.

**Cost.** Behind mail, a pair that is over its line gets a refusal on the ledger in place of 409 `over_line`. A call can still take a few seconds longer than `wait`.

**Tests.** The two `bug_LAG_8_*` failed before the fix.

**The tester of the fix** entered three pairs behind 60 rows and a cut: one over the cut line, one over the limit, and one to a bank with no line. Each was refused whole, also across a crash. The listing's test counts 16 rows in place of 12 s, which is as strict.
