# LAG-1: steady mail kept a light wallet from locking itself

**Fixed.**

**Found by** the tester of light wallets.

**How it showed.** With 44 rows waiting and two more a second, `pledger member lock` hung for 153 s, and the key could still draw.

**Cause.** The lock was proved under the head's root, which was stale once the head was 64 seals behind. Each new try first waited for a later head, which was staler still.

**Fix.** The lock spends no note, so it is built on the tip and answered from the tip, which is certified too. A wallet with no mail, or with no ledger in reach, waits for a fresh seal as before.

**Cost.** None. The wallet's own screens show the lock only once its head has reached it, and a request that is entered meanwhile cannot commit.

**Test.** `Readiness.AFloodedLightWalletLocksItselfWithoutWaitingForItsMail`, which failed before the fix.

**The tester of the fix** reran the row's script, which passes, and tried no other form.
