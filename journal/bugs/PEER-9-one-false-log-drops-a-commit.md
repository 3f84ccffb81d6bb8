# PEER-9: one false log makes a recovery drop a commit, and say that nothing is lost

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** All six validators were killed just after a draw had committed, and before its seal. Four came back. A proxy before one of them gave the drafter a made-up log of entries that do nothing, the last in a term that never was. The act said that nothing confirmed is lost unless two disks are old, and all four installed it with no warning. The wallet then listed the draw as lost. With the true log it was kept. A liar may reverse what is not certified, but the runbook says that a recovery loses a request only if every disk that held it is gone or out of reach.

**Cause.** `Drafter::replay_best_log` takes the log with the highest last term, and asks for no signed votes for that term. `count_logs` and `has_unseen_request` compare only indexes and terms, so the three sound logs seem to be prefixes of the false one.

**Fix to try.** Ask for the votes of a log's last term. Compare the contents of entries, and declare any that a witness holds and the act does not keep.

**Test.** `bug_PEER_9_*` in `tests/bugs`, which is expected to fail.
