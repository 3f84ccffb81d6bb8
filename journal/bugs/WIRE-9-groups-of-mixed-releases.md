# WIRE-9: a leader of an earlier release misread what a later one had saved

**Found by** the trial of admitted faults, in a group of 0.2 and 0.3 members.

**How it showed.** A leader of 0.2 forgot a stop and accepted payments on that line, entered the halves of a draw-and-pay apart, and called a first acceptance a repeat.

**Cause.** Release 0.3 kept its new facts in side tables, so that 0.2 could go on reading the store. So 0.2 read it, and overlooked them.

**Fix.** A member never leads over a store that a later release has written. The members' links are at version 2 and accept no other, and the wallet's tables are at version 3, which 0.2 and 0.3 refuse.
The two numbers rise together from now on. The code that served members of 0.2 is gone.

**Not chosen.** Holding back each new feature until every member runs the new release keeps the group serving, but every later change would need such a switch, and a test of both sides.

**Cost.** For an upgrade, all three members restart together. Clerks wait from the second restart until the third member has started. A wallet that 0.4 has opened cannot go back to 0.3, except from a backup.

**Tests.** `Links.AMemberOfAnEarlierReleaseIsRefused` failed before. `TablesVersion.AnOpenedStoreIsClosedToEarlierReleasesAndALaterOneIsRefused` checks the store, and the runbook's test follows the upgrade.
The trial's three scripts can no longer set their cases up, since each needs a new leader with followers of 0.2, and they wait in vain for that group to serve.
