# TRUST-12: requests were withdrawn with nobody asking

**Fixed.** One run of `scripts/faults storm --seed 8104` broke `rejections_are_asked_for` for two requests of one bank. Neither took effect.

## Cause

A wallet that restarts while the ledger is stopped takes requests before it can know whether its store is old. If the ledger then showed that it was, the wallet withdrew them all, since a removed clerk might have entered them.
So a sound clerk's request was answered 202, and then ended as if somebody had withdrawn it.

That storm's record was not kept, and a seed does not fix the timing: the same code passed it on another run. Two records of an outside check had the same symptom, with each step.
In one, an image of a bank's wallet was put back and then cut off from its relays. A clerk's write-off got 202, and was withdrawn as soon as the wallet had caught up, which its log confirmed.

## Fix

Those requests stay `pending`, and are in no transaction until the restore is confirmed. The administrator sees them beside the clerks.
Confirming carries out each one that the confirmed clerks and approval amount would let through. The others are withdrawn in the administrator's name, as all can be.

| Other way | Why not |
| --- | --- |
| Carry them out, since they were entered after this start | The start says nothing about the token. A removed clerk could move money through any image during an outage |
| Make them await approval | A party with one clerk has nobody to approve them, and a request that was answered `pending` would no longer end with no further call |
| Take no requests until the wallet has caught up | Every sound wallet that restarts in an outage would pay for the rare image |

`OldImageInAnOutage` in `outage_test.cpp` has the three cases. Without the fix, the sound clerk's draw and file were withdrawn.
