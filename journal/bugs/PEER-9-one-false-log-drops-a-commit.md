# PEER-9: one false log makes a recovery drop a commit, and say that nothing is lost

**Found by** the tester of the core, before release 0.6.

**How it showed.** All six validators were killed just after a draw had committed, and before its seal. Four came back. A proxy before one of them gave the drafter a made-up log of entries that do nothing, the last in a term that never was. The act said that nothing confirmed is lost unless two disks are old, and all four installed it with no warning. The wallet then listed the draw as lost. With the true log it was kept. A liar may reverse what is not certified, but the runbook says that a recovery loses a request only if every disk that held it is gone or out of reach.

**Cause.** The drafter took the log with the highest last term, and compared logs only by indexes and terms. So the three sound logs seemed to be prefixes of the false one. It also fetched the chosen log a second time without comparing it, and did not check bodies against their ids.

**Fix.** Logs are compared by their entries. Where the highest log differs from another, and no more operators hold its side, one of two things happens:
- It gives way if its side has only consensus's own entries, or if more operators hold another entry of the same term.
- Otherwise it is kept, but the act names its validator, says that requests may be lost, and needs `--accept-loss`. `--without` keeps the other side.

The second copy must agree with the first, and each body must have its id. A missing body now names the witness, where it used to pass for a bad proof.

**Why the second case is left to people.** One log of a later term against three is just what the drafter sees if that validator committed with the two that are away, and with one whose disk is now old. No rule can tell that from a lie.

**Not chosen.** Asking for the signed votes of the last term. They are public, so a liar can put other entries under a true term. In an outage it can also get new ones, since a majority votes even when it is no quorum.

**Cost.** After a change of leader at the moment of a disaster, few survivors can disagree honestly, and the draft then needs `--accept-loss`.

**Tests.** The first six of `AFalseWitness` were seen to fail without the fix. `bug_PEER_9_*` has real processes.

**The tester of the fix** read it, and ran recoveries of six with honest logs, none of which needed `--accept-loss`. It forged no other log. `bug_PEER_9_*` is as strict as before, and no promise is weaker.
