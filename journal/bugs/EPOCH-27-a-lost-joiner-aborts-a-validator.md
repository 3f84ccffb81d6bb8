# EPOCH-27: a validator aborts when it hears of a recovery that lost a joiner

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** Three of five validators admitted a joiner, and were then lost. The other two recovered the ledger, and named one of the three as returning. It aborted at every start with `broken invariant ... peers.size() >= peers_.size()`, also on a new data disk. With no joiner it halted, and said to install the act.

That also gets round the check for [an act that is out of date](EPOCH-1-a-stale-act-dropped-certified-seals.md). All three came back after the first survivor had started, and aborted. They then gave no answer to the second survivor's `install`, which passed, and a confirmed draw was lost. With no joiner that `install` was refused.

**Cause.** A recovery can shorten the list of all validators ever. `peers_of` in `server/server.cpp` sizes the mesh's peers by that list, and `TlsMesh::set_peers` checks that they never get fewer.

If the act gives the lost id to another validator, nothing aborts. But `BodyRules::learn` and `PairKeys::learn` only append, so a validator that goes on running keeps the lost joiner's keys, and refuses the new one's signatures. The ledger still committed in that run.

**Test.** `bug_EPOCH_27_*`, which is expected to fail, covers the abort.
