# COPY-4: sound copies ended each other's tokens

**Fixed,** apart from two copies that release 0.4 made. **Found by** the tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Restoring a backup of 0.4 unseated a second copy | Every store with no transaction of its own replaced all | Only a store from the seed does, and it records that when it is made |
| A second copy and a rebuilt wallet unseated each other at each confirmation | A copy that was replaced took the first copy's id | It keeps its own |
| A trial restore ended the live wallet's tokens | It sent the backup's pending request, under another store's id | A store that was put back sends nothing until a clerk changes it |
| An upgraded second copy counted as restored at the first's next draw | It took any other store's transaction for a sign | It knows the stores that it had met, and goes by declarations once it has caught up |

[The rule and its model](../which-copy-replaces-which.md) have the rest.

**Cost.** The requests that were pending in a backup wait for the restored wallet's first change, which is usually its confirmation. The store has one more row, which is worked out for older stores.

**Tests.** `Copies/EveryHistory.*` failed before the fix. `bug_COPY_4_*` was expected to fail, and now passes. The row's four scripts pass.
`Unconfirmed.AFileWaitsForTheConfirmationAndThenFollowsThePolicyOfThatDay` now reads what was drawn after the first change, and also checks that nothing is drawn before it.

**Still open.** Two copies that 0.4 made count as one, so restoring either replaces the other until one is given `reset-admin --beside`.
An id that is derived from the store's own was worked through and dropped. To an old backup, a second copy of 0.4 looks like an earlier restore of itself, so that restore's images would have been replaced by nothing.
`Copies.RestoringOneOfTwoThatRelease04MadeLeavesTheOtherItsTokens` is expected to fail.

**The tester of the fix** saw no sound wallet lose its tokens in the kills of [STORE-13](STORE-13-a-damaged-inode-of-the-mark.md), and tried no second copy. As second reader: the staged test now waits until the rebuilt wallet has read the copy's draw, which is stricter, and then checks its readiness in place of an entry.
