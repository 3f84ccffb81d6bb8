# GROUP-7: `go-alone` passed a damaged store

**Fixed. Found by** the tester of the operators' fixes. Release 0.7 has it too.

**How it showed.** Give a member of a host's group some megabytes of history, and narrow the links so that a copy is slow. Overwrite some bytes in the second half of its store at the leader, and fetch a statement, so that the leader notices. Kill all three while the copy comes, and run `go-alone` on that machine. It named nobody. The member's statement was later cut off, and its problem was `storage`.

**Cause.** `reach_of_store` read the one row that says how far a store has come, and checked no other page.

**Fix.** It checks every page, so it also finds damage that the machine had not met.

**Cost.** `go-alone` reads and authenticates every store, 64 at once. That was not timed on large hosts.

**Test.** `test_going_alone_names_a_store_whose_damage_no_start_would_meet` in `host_group_holdings_test.py` fails without the fix.
