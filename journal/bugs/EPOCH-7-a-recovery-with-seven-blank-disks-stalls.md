# EPOCH-7: a recovery with seven blank disks of nine may not commit

**Open. Found by** the author of EPOCH-5's test, as one more form of this bug.

**How it showed.** Seven of nine validators with coded history lost their disks, and all nine installed the act. In two of three runs, and in both on release 0.5, the status then said that the cluster cannot commit, and named no cause. It was watched for 30 s, and once for 120 s, after which the seven were still at seal 1. The survivors logged that too few validators give their shards.

**Cause.** It was not traced. The blank validators seem to wait for history that is gone. All nine were stopped for the installation and started together, within seconds of the draft.

**Test.** `bug_EPOCH_5_*` in `tests/bugs` stages it, but does not wait for a commit. `bug_EPOCH_7_*` has another form: a restarted relay never learns of the act.

## Relays and wallets

**Fixed. Found by** the tester of recoveries.

- A relay that had followed a lost change of the validators, and then restarted, had nothing that vouched for the banks, and so never took the act. It now saves their hash beside its set. `bug_EPOCH_7_a_restarted_relay_*` tests that.
- A wallet whose whole epoch was passed over by a second act waited for a contradiction that might never come. It now sees from the chain of acts that it must read again. Only the tester's script covers this.

A request for a contract whose deployment was lost stayed pending for a day, in case the banks deployed it again. It was then dropped, which stopped the wallet for a second confirmation.
It is now dropped once the wallet has caught up, so it is listed before the first one. `ARequestForALostContractIsListedAsDroppedBeforeTheConfirmation` was seen to fail without that. The cost is that a clerk must enter it again, even if the banks deploy the contract a minute later.
A request that needs a lost format still waits its day, since that may be every loan of a bank. If it is then dropped, it is listed, and the wallet does not stop.

**The tester of the fix** only read it. Its test asserts the same, and waits up to 120 s where it waited 20 s for the failure.
