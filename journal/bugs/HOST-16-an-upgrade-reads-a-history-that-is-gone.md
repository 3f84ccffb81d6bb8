# HOST-16: an upgrade had a wallet read a history that is gone

**Fixed.** Such a store now [lists no end that it has not checked](../undoing-first.md#a-store-that-left-a-host-host-16). The rest of this file is as of release 0.6.

**Found by** the tester of the fix of [HOST-8](HOST-8-a-leaver-named-the-wrong-end.md), which caused it.

**How it showed.** Under 0.5 a recovery lost old coded history, and an exporter's wallet went on working. It had had `reset-admin` twice. After the upgrade it said `catching_up` for good, and its seed could not have rebuilt it. A wallet without those resets went on.

**Cause.** The upgrade dropped the wallet's waypoint, so that it would read the ledger again, and did not ask whether the validators still have it.

**Fix.** The wallet first catches up, and only then drops its waypoint and starts again. If the ledger has had a recovery, it keeps its waypoint and its chronicle. The first repair asked only what the store had heard of, and so missed a wallet that was stopped during the recovery. An act of 0.5 does not say whether it lost history, so every recovery counts.

**What is left.** Such a store keeps the wrong lists of HOST-8, which a wallet from its seed puts right where the history is whole.
A [dry run](EPOCH-5-notes-erased-for-a-history-that-is-gone.md#the-wallets-part) could tell whether it is, but needs the wallet to stand still, for good if it is not.

**Tests.** `UpgradeAfterARecovery.AWalletThatWasHostedGoesOnWithoutTheOldHistory` failed before, and `SoDoesOneThatWasStoppedMeanwhile` was expected to fail. The third of that suite still is.

**The tester of the repair** upgraded a single wallet, a hosted one and a group of three from the real 0.5, while clerks entered and read requests. That ran once without faults, and twice with a kill about every second, once with light wallets.
Every accepted request was drawn once, no old answer went missing, and the periods and proposals agreed with the bank's. The finder's case passed too, as did an upgrade with no relay, and three runs with a wallet that was stopped during a recovery that lost its answers.
A recovery that loses history after the waypoint has been dropped was not tried.
