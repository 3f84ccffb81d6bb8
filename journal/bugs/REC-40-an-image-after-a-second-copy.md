# REC-40: a wallet that has met a second copy does not notice an image that lacks its own requests

**Open.** The README's list lacked it, though [the design](../restored-wallets.md) had left this gap.

**Found by** the tester of the record of requests.

**How it shows.** A second copy runs once. Later the first is put back from an image that lacks one of its requests, and no change of clerks. It reads that request from the ledger, and takes new ones with no confirmation.
Nothing on the ledger is lost, and a lost acceptance reads `unknown`, so nobody is told to wire twice. Requests that had not reached the ledger are gone with no sign.

**Cause.** A request on the ledger does not say which copy made it. So these two histories give the wallet the same store and the same ledger: the other copy entered a request while this one was stopped, or this one entered it and was put back.
Counting both as a restore would end every token whenever one of two copies restarts.

**Not tried.** A request's salt could name its store, as a mark's does.

**Test.** `test_such_an_image_is_noticed_after_a_copy_has_gone_too` in `tests/api/second_copy_test.py` is expected to fail, and its control with no copy passes.
