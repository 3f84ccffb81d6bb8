# LAG-4: two busy programs livelocked a wallet

**Fixed. Found by** the tester of stress, on release 0.5.

**How it showed.** A wallet shared its one core with two plain loops. A draw was pending after 100 s and five proofs, and the wallet said `ready`.

**Cause.** Provers ran at nice 10, to give way to the wallet's own threads. They gave way to other programs too, so a proof took 20 s, and its root lasted 16.

**Fix.** Wallets, hosts and remote provers use a `YieldingPool`. A lone proof has the normal priority, and so do all proofs for a minute after one has waited long for a core. If a proof still outlasts its root, `/readyz` says `no_commits`. That word has no test for this cause.

**Cost.** There are twice as many prover threads, half of them idle. A lone proof competes with the wallet's other threads as an equal.

**Test.** `bug_LAG_4_*`. Its wait grew from 30 s to 120 s when it became strict, since the test machine may be busy too. The busy programs outlast that.

**The tester of the fix** only read it. The test now catches a livelock, and no longer a proof that is merely slow. An untried lead is that a proof which waits 15 s through an outage may also be blamed on a busy machine, until the next commit.
On release 0.5 the test still fails with its longer wait: the draw is pending after 120 s.
