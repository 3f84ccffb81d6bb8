# ORDER-6: clerks were told to wire what had been paid

**Found by** the testers of the books, the payment hub and the page, on release 0.7.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file's result had a migrated loan of 750,000 as `committed` with no reason, which the manual says to wire | An opening was left out so that it would be no setback | It has the reason `paid_out_before`, and is still no setback |
| After an image that nobody announced, and a recovery, a second clerk was told `you` | The image counted itself the only witness of what was lost | A bank's wallet does so only if its process ran all through the recovery |
| A borrower's account could not be removed | The reader of lists refused an empty one | That list may be empty |
| An order that was sent again after the backup stayed `sent` after the restore, and never went | A restore left `sent` orders alone | They become `unknown` too |
| After a restore from before `hub off`, a clerk's wire got a hub's order | The store cannot know, and the order was rightly `unknown`. But the manual said to ask only the hub | The order's message, the page and the manual say to ask the clerks too |

**Cost.** A bank's wallet that was down or restarted during a recovery says `unknown` for the payments from before it, as a restored one does. Like that one, it refuses a bare sequence from before the recovery as a cursor, and takes an `event_id`.
After a restore, more orders are `unknown` until the statements have been read again.

**What we weighed.** Every payment from before a recovery could be `unknown`, as it is for the hub. That needs no fact about the process, but a wallet that did run all through would then send its clerks to an administrator for nothing.

**What stays.** A clone of a running machine, with its memory, counts as having run all through.

**Tests.** `hub/giving_test.cpp` and `tests/browser/hub_page_test.py`, which fail on 0.7.
