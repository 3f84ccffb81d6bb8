# OPS-3: a group that was declared restored served old tokens at first

**Found by** the runbook trial.

**How it showed.** After `reset-admin --restored` on a stopped member, all three members answered 200 to an old token until the repair had arrived.

**Cause.** The repair travelled as an ordinary call, so it reached a leader that was already serving and entering files.

**Fix.** Word of a restore goes ahead of all else on each link, and a leader makes it while it opens the wallet. A group that has all restarted elects nobody until all three have met, so its first leader has heard.

**Tried.** Setting the member's `data.generation` far ahead was dropped on paper: only the leader reads its own file, and a file left ahead would show a second restore at a later election.

**Tests.** `test_a_group_that_is_declared_restored_never_takes_an_old_token` gave 200 at all three members before.
