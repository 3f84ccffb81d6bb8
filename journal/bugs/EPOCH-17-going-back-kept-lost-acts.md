# EPOCH-17: a wallet that went back kept the acts that a recovery had lost

**Fixed. Found by** the tester of the fix of [EPOCH-5](EPOCH-5-notes-erased-for-a-history-that-is-gone.md), which caused it, before release 0.6.

**How it showed.** A recovery lost an `end-period`, a `deploy` and the old history. A bank's wallet went back, and still showed both acts as enacted, and the period's end at a seal that was lost.
The banks ended the period again. That wallet called the new end `too_soon`, and refused its share, so the total could not be opened. With the history served, all was right.

**Cause.** `PeriodEnds` and `Fates` are no contracts. They empty their tables when they see the first seal, which a wallet that goes back never reads again.

**Fix.** `GoingBack` puts those tables back too. Their names are now in one header.

**A second form.** After a real fork, the rival act still stayed. A seal without a row for the member moves no saved cursor, so a state could hold traces of later seals than the one that the dry run checked.
The wallet now takes the last state that had read nothing beyond the checked seal.

**Cost.** That state may have the waypoint before, so the wallet can then need up to 100 seals before the lost ones. If the log has no such state, the wallet takes the later one, as it did.

**Tests.** `bug_EPOCH_17_*` on real processes, and `AWalletThatGoesBackKeepsNoActOfARivalSeal`. Each was seen to fail without its fix.

**The tester of the repair** had a bank's wallet go back past a lost grant, and killed it before its confirmation. A period's end and a deployment that the recovery had kept were still shown as before. Lost acts and forks were not tried again.

**Two tests then failed by chance,** since each store draws the phase of its waypoints at random. The seeded histories left 51 seals before the lost ones, which was enough before this fix and is half of what it needs. Ten runs of twelve failed, and none of forty once they leave 101.
`NothingIsErased…` missed its case once in forty runs, when a waypoint fell just behind the seal that it takes away. The stories of recoveries now draw all their randomness from a seed.
