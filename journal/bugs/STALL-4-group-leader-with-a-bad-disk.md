# STALL-4: a group's leader kept the lead when its disk hung or had a bad block

**Found by** the trial of wallet groups, with `fsfreeze`, and with 4 KiB of zeros in the leader's store.

**How it showed.** In half of the freezes nobody took over, and no member answered anything. With a bad block, statements broke off at every member, and a member that later took a copy got the damage too.
`/groupz` said `trusted` and `may_fail` 1 throughout.

**Cause.** Only a failed write, or a slow write of the log, made a leader stand down. A copy was the raw file, and nobody checked it.

**Fix.** A member whose store's thread has made no progress for three seconds, or whose wallet's loop has been silent for ten, is [stuck](../stuck-nodes.md) and resigns. One whose store has met a damaged page resigns at once,
applies nothing more, and asks for a copy. The giver and the taker both read every page of a copy.

**Not chosen.** Treating damage as a failed write would silence the member. With the third one dead, the sound one could then never commit what the copy must hold. So a damaged member goes on voting.

**Cost.** If all three stores are damaged, the group now stops until it is restored, where it used to fail only some reads.

**Tests.** `GroupTest.ALeaderWhoseStoreHangsMakesWay`, `ALeaderWhoseWalletFallsSilentMakesWay` and `ALeaderWhoseStoreIsDamagedMakesWayAndTakesACopy` failed before. `MemberDisk.ACopyWithADamagedPageFailsItsCheck` covers the taker's check.
