# EPOCH-27: a validator aborts when it hears of a recovery that lost a joiner

**Fixed. Found by** the tester of the core, before release 0.6.

**How it showed.** Three of five validators admitted a joiner, and were then lost. The other two recovered the ledger, and named one of the three as returning. It aborted at every start with `broken invariant ... peers.size() >= peers_.size()`, also on a new data disk. With no joiner it halted, and said to install the act.

That also gets round the check for [an act that is out of date](EPOCH-1-a-stale-act-dropped-certified-seals.md). All three came back after the first survivor had started, and aborted. They then gave no answer to the second survivor's `install`, which passed, and a confirmed draw was lost. With no joiner that `install` was refused.

**Cause.** A recovery can shorten the list of all validators ever. `peers_of` in `server/server.cpp` sizes the mesh's peers by that list, and `TlsMesh::set_peers` checks that they never get fewer.

If the act gives the lost id to another validator, nothing aborts. But `BodyRules::learn` and `PairKeys::learn` only append, so a validator that goes on running keeps the lost joiner's keys, and refuses the new one's signatures. The ledger still committed in that run.

**Fix.** Each part that goes by id now allows for ids that are taken back or given again.

| Part | Change |
| --- | --- |
| The mesh | It takes a shorter list. It closes a connection at once if its id gets another root, since the lost joiner could otherwise have spoken as its successor |
| Signing keys and pair keys | `ByValidator` follows the set, and replaces or forgets a joiner. It does so only when the new epoch's log is opened, because work on the old log still names the old joiner |
| The lost joiner itself | It halts, and its status says why. It had read its own name past the end of the list, or taken its successor's place |
| Introductions | The mesh took the longer list of updates for the newer. A lost admission is longer than an act, so a validator that the act left out could miss the act. Each end now reads the other's |
| Relays and wallets | A request that was held for a lost id now fails, where it would have ended the process. A lost joiner's word is no second word |

The last three were found by reading.

**Cost.** A validator also decodes the shorter introduction of a stranger, and keeps the replaced keys in memory until it stops.

**Tests.** `bug_EPOCH_27_*` on real processes. `LostJoiner.*` has the keys and the joiner itself. `MeshTest.TheListMayGetShorterAndGrowAgain`, `AnIdThatGetsAnotherRootLosesItsConnectionAtOnce` and `TheEndWithTheLongerIntroductionHearsTheShorter` have the mesh, and `AnIdThatARecoveryTookBack` has the relay. The wallet's case needs a recovery while a worker encrypts, and has no test.

**The tester of the fix** ran the finder's scripts again, and they pass. The side that had admitted a joiner was then frozen with that joiner during a recovery, and woken. All four halted and said why, whether or not the id was given again.
Four storms of five minutes had 27 recoveries and about 15,000 draws, with kills, pauses, new disks, changes of the set and validators on 0.5. No process aborted, every answer and balance agreed with the record, and the audit passed. They ran with the fix of [EPOCH-31](EPOCH-31-a-drafter-that-wakes-drops-the-only-copy.md).
The staged test asserts what it did, and only waits longer. Hosts and groups were not tried.
