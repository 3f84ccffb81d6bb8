# STORE-16: the spare mark is ignored if `fsck` mends the usual one

**Open.** No fix has been tried.

**Found by** the tester of the fixes of STORE-14, OPS-41 and NODE-32.

**How it shows.** It is the story of [OPS-41](OPS-41-the-spare-mark-after-fsck.md), but `fsck` corrects the inode and does not clear it. The stale mark wins, and the wallet is `ready` without three requests that got 202.

**Cause.** `mark_of` prefers the usual name whenever that exists.

**Test.** `DatabaseFaults.TheOtherMarkIsUsedOnceFsckHasMendedTheFirst` is expected to fail.
