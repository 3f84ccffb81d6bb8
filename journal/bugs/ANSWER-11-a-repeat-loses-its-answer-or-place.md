# ANSWER-11: a repeat loses its answer or its place

**Fixed. Found by** the tester of the wallet on release 0.5, and the hosted case by the tester of clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A clerk repeated a file's draw, and her later repayment passed it and got `no_debt` | Only a file took a *seat*, which is a place in its own order for another's request | A clerk takes one too. It is saved in `clerks_seats.1`, so pending requests keep their format |
| A locked wallet gave 403 for the repeat of a committed draw | The key was checked before the desk looked for the request | The desk checks it, for new rounds only |
| So did a hosted member whose store was full | The host screened every route that enters | The service checks the quota for a new round or a new file |
| After a takeover, a line of `many` said that nothing was entered | The forwarder withheld only a whole reply's refusal | It marks a try whose forerunner may have acted. Each line of such a try that is an error becomes `no_answer` |
| `wallet accept` said to wire, and exited 1 | A repeat with another value date is a conflict, whose view has the holder's `wire` | The command gives no order to wire with a conflict. A repeat with no value date is no conflict |

A seat has a later rank than its request, so two clerks who repeat each other's requests cannot wait for each other. A request that awaits approval gives no clerk a seat, since her own would hold nothing up either. Nor does one that a recovery lost, which may wait for another member.

**Cost.** A clerk's request that depends on a row which she repeated waits until the file reaches that row. A command that repeats a pending request at a locked wallet exits 3.

**Tests.** `Repeats.*`, `bug_ANSWER_11_*`, the forwarder's first test, and `test_a_full_quota_stops_only_that_members_entries`.

**The tester of the fix.** A locked wallet answered the repeats of a draw-and-pay and of a file, and still refused new requests, approvals and rejections. Random traffic of clerks, files, repeats, approvals and kills, at one copy and at two, gave no hang, crash or wrong cash in 1,433 requests. The fix has a cost: a clerk who repeats a row that stands behind a held row now waits for that approval with her own later requests on the same balance. The changed tests are stricter, and the planted patch removes the same step.
