# HOST-16: an upgrade had a wallet read a history that is gone

**Fixed in part. Found by** the tester of the fix of [HOST-8](HOST-8-a-leaver-named-the-wrong-end.md), which caused it.

**How it showed.** Under 0.5 a recovery lost old coded history, and an exporter's wallet went on working. It had had `reset-admin` twice. After the upgrade it said `catching_up` for good, and its seed could not have rebuilt it. A wallet without those resets went on.

**Cause.** The upgrade dropped the wallet's waypoint, so that it would read the ledger again, and did not ask whether the validators still have it.

**Fix.** A store that has heard of a recovery keeps its waypoint and its chronicle. An act of 0.5 does not say whether it lost history, so every recovery counts.

**What is left.** Such a store keeps the wrong lists of HOST-8, which a wallet from its seed puts right where the history is whole. A wallet that was stopped during such a recovery, and is upgraded before it has heard of it, is still stuck.
A cure for both would let the wallet catch up first, and drop its waypoint only after a [dry run](EPOCH-5-notes-erased-for-a-history-that-is-gone.md#the-wallets-part). That was not tried.

**Tests.** `UpgradeAfterARecovery.AWalletThatWasHostedGoesOnWithoutTheOldHistory` failed before. The other two of that suite are expected to fail.
