# STORE-16: the spare mark is ignored if `fsck` mends the usual one

**Found by** the trial of the fixes of STORE-14, OPS-41 and NODE-32.

**How it shows.** It is the story of [OPS-41](OPS-41-the-spare-mark-after-fsck.md), but `fsck` corrects the inode and does not clear it. The stale mark wins, and the wallet is `ready` without three requests that got 202.

**Cause.** `mark_of` preferred the usual name whenever that existed.

**Fix.** A spare that exists is always the mark. It is made only while the usual name is damaged, and is removed when the store is next closed with a sound one, so it is never the older of the two.
An error while looking for it no longer counts as its absence.

**Test.** `DatabaseFaults.TheOtherMarkIsUsedOnceFsckHasMendedTheFirst` now opens a store that has lost its log, and failed before.
