# HOST-11: dead connections lock a host out of its relays

**Found by** the tester of the core and the record, on release 0.5.

**How it showed.** A firewall between a host of 16 threads and its relays forgot its flows four or five times, and reset only the host's ends. From 3 to 12 of 16 members then got no answer on a sound network, while a bank did. That lasted 300 s. By arithmetic, one power cut is enough with 32 threads.

**Cause.** `kConnectionsAtOnce` in the relay's `member_limits.cpp` is 64 whatever the member's weight. A host has a connection for each thread, and a dead one counts for five minutes. The relay refuses the newest, and logs nothing.

**Fix.** The limit is multiplied by the weight, and the relay logs a member that reaches it. A host's wallets also [share one connection](HOST-7-a-relay-told-members-apart.md) to each relay, however many threads it has.

**Cost.** By default a host may hold 3,200 of a relay's connections.

**Test.** `bug_HOST_11_*` in `tests/bugs`.

**The tester of the fix** killed and restarted a host under load, and no member was shut out. The test now waits 120 s in place of 20. It is as strict, since the test holds the dead connections open, and a relay keeps them for 300 s. No promise became weaker.
