# VOTE-3: governance ignores unknown fields

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** A proposal to end the period that had `at` in place of `time` proposed to end it at once. A freeze with a `member` proposed to freeze the whole pool, and a raise with `bank` in place of `banks` named every bank. Each got 200, though its description was true.

**Cause, from reading.** The routes in `consortium/api` read bodies with `read_object`, which ends in `Reader::finish` and not in `check`.

**Test.** `OpenBugOfVotes.AFieldThatAProposalDoesNotKnowIsAnError` is expected to fail.
