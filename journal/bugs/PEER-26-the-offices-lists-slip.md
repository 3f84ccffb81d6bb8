# PEER-26: the office's lists of addresses slip when a recovery loses a joiner

**Fixed. Found by** the tester of the core, before release 0.6.

**How it showed.** The office appended a joiner to its lists, as the runbook says, and a recovery lost that joiner's admission. The next joiner got the same id, but the next line. With those lists `pledger status` called it down, and a later joiner never came to vote, since it dialled the wrong address. With no lost joiner both were seen, and voted.

**Cause.** Lists go by id, and `address_of` in `discovery/discovery.cpp` prefers a listed address to the act's. The runbook says never to take a line out, though a recovery can take ids back.

**Fix.** The runbook gave a wrong step. It now has the office take out a joiner whose admission a recovery lost, which a bank's wallet lists among its lost acts.
Preferring the act's address to the listed one would have mended this too, but a list is the only way to reach a validator at another address.

**Test.** `bug_PEER_26_*` failed with the old step. It now follows the new one, and checks that the bank's wallet names the lost joiner.

**The tester of the fix** read the new step, and did not run it. A later sentence of the runbook had come to follow it, and so seemed to say that a validator corrects its lists. They are in order again.
