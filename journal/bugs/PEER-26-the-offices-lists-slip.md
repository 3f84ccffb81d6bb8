# PEER-26: the office's lists of addresses slip when a recovery loses a joiner

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** The office appended a joiner to its lists, as the runbook says, and a recovery lost that joiner's admission. The next joiner got the same id, but the next line. With those lists `pledger status` called it down, and a later joiner never came to vote, since it dialled the wrong address. With no lost joiner both were seen, and voted.

**Cause.** Lists go by id, and `address_of` in `discovery/discovery.cpp` prefers a listed address to the act's. The runbook says never to take a line out, though a recovery can take ids back.

**A fix to try.** The runbook would have the office take out the lines of lost joiners. The test should then do so too.

**Test.** `bug_PEER_26_*`, which is expected to fail.
