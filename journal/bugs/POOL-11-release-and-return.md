# POOL-11: a release and the wallet's own return blocked each other

**Found by** the trial of what a wallet does with money.

**How it showed.** A bank with 600 of room and a cut of 1,000 got a release of 500 on no line. Its clerk saw 1,100 and released 1,000. That release and the return of
the 500 stayed pending for good, while the wallet proved a useless merge in each turnaround.

**Cause.** A release counted as covered if the balance and the whole reserve held it. The reserve included the note that is set aside for the return, which no other request
can spend. The return was then judged short of room, which never became true of the sealed balance.

**Fix.** Room that is to be returned is now outside both the balance and the reserve that the planner judges against, as the cash of a draw-and-pay is. A return changes neither, so it always goes.

**Cost.** None.

**Test.** `LineOrder.AReleaseDoesNotCountOnRoomThatIsToBeReturned`, which failed before the fix.
