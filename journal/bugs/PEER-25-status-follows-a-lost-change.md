# PEER-25: `pledger status` follows a change of the voters that a recovery lost

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** A recovery lost a change of the voters, and the ledger committed again. Validator 0, which the act had left out, was then started. `pledger status` listed the lost set, said that the cluster cannot commit, and advised another recovery. Draws committed meanwhile.
A relay with an empty scratch folder took the lost set too, in four starts of six. What it then serves was not checked.

**Cause.** `require_updates` in `discovery/discovery.cpp` applies the answers one after another, in the order of the addresses. Once it has the lost update it rejects the act, as in [PEER-24](PEER-24-a-new-disk-never-learns-of-the-act.md).

**A fix to try.** Judge each answer from the set that was known before asking, and take the one with the latest epoch.

**Test.** `bug_PEER_25_*`, which is expected to fail.
