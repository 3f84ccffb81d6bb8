# CORE-15: status counted validators below their reserve as margin

**Found by** the trial of the core, which tried to break the fix of [STALL-5](STALL-5-hung-follower-counts.md).

**How it showed.** With two of three validators below their disk reserve, status said that one more may fail. Once the third had stopped, nobody took transactions.

**Cause.** The margin counted votes, and a commit also needs one validator with room.

**Fix.** The margin is at most one less than the number that have room.

**Test.** `Survey.TheLastValidatorWithRoomMayNotFail` failed before.
