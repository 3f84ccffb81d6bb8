# STALL-8: a wallet said `ready` with no feed, and `no_quorum` for `busy`

**Found by** the trial of the path between wallets and validators, and the trial of the operator's tools.

**How it showed.** A relay that reached one validator passed calls and no seals. Requests stayed pending, and `/readyz` said `ready`. With every validator below its reserve, a third of its answers said `no_quorum`.

**Cause.** Once a wallet had caught up, its health rested on calls alone. Validators with no room refuse only the probe, and any other answered call cleared what the client had seen.

**Fix.** Each probe's position must be read within ten seconds, or the word is `catching_up`. A probe that is unanswered while validators have said `busy` gives `busy`.
That first fix still said `unreachable` now and then, and its test failed 16 times in 200: another call's answer had cleared the obstacle while the probe was between two tries. A recent `busy` now outlasts that.

**Tests.** `Readiness.AWalletWhoseFeedHasStoppedIsNotReady` and `ValidatorsWithNoRoomAreCalledBusyThoughTheyAnswerOtherCalls` failed before.
