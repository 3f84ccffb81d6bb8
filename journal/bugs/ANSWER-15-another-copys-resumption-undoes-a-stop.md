# ANSWER-15: another copy's earlier resumption undoes a later stop

**Open. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A resumption and terms of 1% awaited approval at one copy of a bank's wallet. Two seconds later a stop and terms of 9% committed at the other copy, and the first copy read them. The earlier two were still listed for approval, and once approved they reopened the line at 1%. The same happens with no approvals if the first copy has lost its relay when it takes them. At one copy the line stays stopped at 9%, as the page on lines promises.

**Cause.** `OpenRequests::save_admissions` withdraws earlier rivals only when this copy's own judge admits a stop or terms. Nothing does so when one comes from the feed.

**Fix to try.** When a seal brings another copy's stop or terms, withdraw the unsent rivals that were entered before it.

**Test.** `bug_ANSWER_15_*` in `tests/bugs`, which is expected to fail.
