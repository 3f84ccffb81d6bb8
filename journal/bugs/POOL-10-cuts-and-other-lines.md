# POOL-10: a cut took the room of other lines, and releases took the room of other cuts

**Found by** the trial that followed the manual, and the trial of the known bugs.

**How it showed.** An exporter had used all of one bank's line, and that bank cut 400,000. A draw-and-pay of 100 at another bank, whose line showed 400,000, was refused.
And with cuts of 600 from two banks, two releases of 600 to the first both committed, so the second bank got nothing.

**Cause.** The wallet reserved the whole of a cut out of the common room, even where the line had no unused part to give back. And each release was given its
bank's whole cut as its share of one sum for all banks.

**Fix.** A line reserves the lesser of its cut and its unused part, so the reserve grows as the bank pays back. The planner counts what the earlier releases
and those in flight have taken of each bank's share. Dealing the share out when releases are entered was not built, since one that is refused or awaits approval would keep it from the next.

**Cost.** None in time. `reserved_room` is now lower while a cut line is paid out.

**Tests.** `LineOrder.TheCutOfAUsedLineLeavesTheRoomOfAnotherBank` and `LineOrder.TwoReleasesToOneBankLeaveTheRoomOfAnothersCut` failed before the fix.
The simulator's model of the reserve follows the new rule, and still checks `available` to the cent.
