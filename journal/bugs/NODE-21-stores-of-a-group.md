# NODE-21 in a group: a member gave up a sound store for copies that nobody could give

**Found by** the core's trial, as a lead beside NODE-21, and shown on real processes while it was being fixed.

**How it showed.** Reads of `wallet.db` failed at two running members, and the third restarted with the same errors. After five seconds it set its store aside, since the other two were voting.
They could give no copy, and its sound store was never looked at again. So the group depended on stores that were failing, and [NODE-22](NODE-22-an-empty-store-over-a-kept-one.md) then erased the one that was set aside.

**What was not seen.** All three setting their stores aside. By reading, a member with no store never campaigns, so the last hears neither a leader nor two voters. But that last store may be the one that is really damaged.

**Cause.** `PeerWatch::others_can_mend` shows that the others have their *logs*. It was also taken for proof that they have their stores.

**Fix.** A store that fails to read now stays in its place. The member runs with it closed, as a running member does after a failed read: it votes, asks for a copy, and opens the store again every five seconds.
The store is set aside only once a copy has come whole and passed its check, and that copy reaches the member's own log. A member that has lost its log too waits for a leader to say how far the copy must reach.
If the store reads whole while a copy is on its way, the copy is dropped, since it may hold less.

**Not chosen.** Having members say whether they have a store. One that has met no error yet would say so in good faith, and fail at the first page of the copy.
Dropping the wait of five seconds for stores would now be safe, but a passing error at a start would then cost a copy.

**Cost.** None was seen. A store with wrong bytes is still set aside at once.

**Tests.** `test_a_store_is_kept_for_others_who_only_seem_to_have_theirs` in `unreadable_stores_test.py` fails without the fix. On three real members, it then removes the other two stores, and the group goes on from the one that was kept.
`GroupTest.MembersThatAllStartWithClosedStoresGoOnOnceAnyOneReads` and `GroupTest.AMemberWithNoLogAndAClosedStoreTakesNoCopyThatALeaderHasNotAskedFor` cover the new state.
