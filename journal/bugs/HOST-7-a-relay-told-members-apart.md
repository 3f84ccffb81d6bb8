# HOST-7: a relay told a host's members apart

**Found by** the tester of hosts.

**How it showed.** With four members and four threads, each of a relay's connections carried one member's transactions.

**Cause.** Each thread had its own connections, and a member stays on one thread. Each thread also drew its own favourite relay.

**Fix.** `Switchboard` sends every wallet's calls and pings over one set of connections, on a thread of its own. All threads share the lots that choose among equal relays.

**Not built.** A random thread's connection for each call would make one busy thread delay every member.

**Cost.** A call changes threads twice, and one thread encrypts all of them for TLS. This was not measured.

**Test.** `bug_HOST_7_*` in `tests/bugs`, which has one relay.

**The tester of the fix** had eight members on four threads draw for 70 s, while relays were killed and paused, validators were killed, and the host was stopped and killed. All 4,198 draws committed, and each member's cash rose by exactly its count. The test lost only its mark. What several relays see was not tried.
