# ANSWER-43: a file's stop waits for terms that await approval

**Fixed. Found by** the tester of the clients.

**How it showed.** A file set a line's terms and then stopped it. The approver approved the stop, and left the terms for later. The stop was still `pending` after 20 s, and a clerk who then accepted a payment on that line was told to wire it. With the stop as the first row, it committed at once.

**Cause.** In the judge's rules, a stop, a resumption, terms and an extension all keep their order on the counter `unstopped`. So any of them that awaits approval parks a stop below it, though terms cannot change what a stop does.

**Fix.** Terms and extensions keep their order on a counter of their own, which a stop does not touch. A resumption keeps its order on both, since a line that reopened ahead of its new terms would take payments on the old ones. A stop still follows a resumption or an acceptance above it in its own file, whose effect it would change.

**Cost.** None is known. Terms may now also pass a stop that awaits approval.

**Test.** `bug_ANSWER_43_` in `tests/bugs/clerk_bugs_test.py` was expected to fail until the fix.

**The tester of the fix.** The new counter was read against every pair of stops, resumptions, terms and extensions, and only a stop's order with the last two has gone. A stop could still be held up behind an acceptance while a colleague was told to wire, which is [ANSWER-48](ANSWER-48-a-stop-waits-behind-a-parked-acceptance.md).
