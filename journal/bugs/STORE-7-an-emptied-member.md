# STORE-7: the manual said that a member with an emptied disk catches up

**Found by** the storage trial.

**How it showed.** The member exited with "cannot read data/seed.sealed".

**Cause.** The data folder holds the seed and the member's key, without which the others must not let it in. The manual gave a wrong step.

**Fix.** The manual and the message say to replace the member. The trial's script still fails, since it expects a member with no keys to catch up.

**Test.** `MemberDisk.AnEmptiedFolderSaysWhatToDo` checks the message.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails without the new message.
