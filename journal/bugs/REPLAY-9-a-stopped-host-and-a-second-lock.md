# REPLAY-9: a host stayed stopped after a fork, and a new key's wallet could not lock again

**Found by** the tester of operators' tools.

## The host

**How it showed.** A host saw a certificate of the other side of a fork, and stopped with `feed_contradicted`. After the recovery it stayed stopped until a restart.

**Cause.** The mailroom never cleared its failure.

**The fix.** It clears a contradiction when it has heeded a recovery. That alone failed the test, since a stopped host whose wallets sleep never hears of the act. So it now asks a relay for updates while it is stopped. Asking a validator to confirm did not tell it either.

**Cost.** One small call to a relay each second, while a fork has stopped the host.

**Test.** `AHostThatAForkHadStoppedGoesOnAfterTheRecovery` in `src/member/host/core/host_test.cpp`.

## The lock

**How it showed.** A recovery lost a firm's lock and its new key. The new key's wallet said to lock again, and then refused that command with "these keys are not those of any member".

**Cause.** Only the old seed can prove the lock, and the new wallet does not have it.

**Partly fixed.** The list of losses, the error and the runbook now say to lock at a wallet of the old seed, which the firm needs anyway, to consent to its new key again. The tester's script still fails, since it wants the new wallet to lock. So does `OpenBugOfLocks.ANewKeysWalletLocksAgainWhenTheLockAndTheKeyAreLost`, which is marked as expected to fail.

**What I decided against.** `member lock --seed-file` could send a seed that is not the wallet's own, for the wallet to prove with. But a firm that is leaving a host, and names its new seed by mistake, would then hand that seed to the host. The command would have to make the proof itself.
