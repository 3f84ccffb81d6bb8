# REC-40: a wallet that had met a second copy did not notice an image that lacked its own requests

**Found by** the trial of the record of requests. [The design](../restored-wallets.md) had left this gap.

**How it showed.** A second copy ran once. Later the first was put back from an image that lacked one of its requests, and no change of clerks. It read that request from the ledger, and took new ones with no confirmation.
Requests that had not reached the ledger were gone with no sign.

**Cause.** A request on the ledger did not say which copy made it. So these two histories gave the wallet the same store and the same ledger: the other copy entered a request while this one was stopped, or this one entered it and was put back.
For the same reason, a wallet with no copy took a lost request that committed after it had caught up for a second copy's.

**Fix.** A request's salt names its store, by 24 bits of the id that its marks have. A store that finds its own name on entries that it lacks, or has with another clerk or time, counts as restored, whenever it reads them.
The verdict is saved in one write with the seal. No crash leads to it, since the outbox sends nothing before the entries are durable, which in a group means committed.

**A leader that was replaced.** One that wakes from a pause can read its successor's requests, which have its own name. It can save nothing, and no answer of its leaves the machine. But in the first run under load it logged the warning, so that now waits for the write.

**The salt's 128 bits.**

| Part | Before | Now | A match by chance |
| --- | --- | --- | --- |
| Nonce | 48 | 40 | Two tries for the same entries, at the same root, have one salt |
| Digest of the entries | 40 | 32 | A copy that restarts claims a request which another copy entered too |
| Check | 32 | 24 | An earlier release's salt is read as one of ours |
| Root | 8 | 8 | |
| Store | | 24 | One of two copies counts as restored once, and so takes a new id |

The check used to come from the nonce alone, so two of a member's transactions with one nonce began with the same ten bytes, for anyone to see. A shorter nonce would have made that likely within a million transactions.
The pad now comes from the nonce and the digest, so nothing repeats unless those 72 bits do.

| Not chosen, and not built | Why not |
| --- | --- |
| Count every unknown request as a restore | It would end every token whenever one of two copies restarts |
| A keyed hash of the store's id and the nonce | Each of another copy's transactions would be a new chance of a false alarm. With the id under a pad, each pair of stores has one chance |
| The store's id in the memo | It changes a format that 0.3 and the holders of viewing keys read |

**Cost.** The chances above. Two running copies of one folder, which the manual forbids, have one id. They took each other's changes of clerks for a restore, and now the first request does the same. The copy that is told so takes a new id.
A request that release 0.3 made names no store, so a wallet that has met a copy still ignores it.

**Tests.** `test_such_an_image_is_noticed_after_a_copy_has_gone_too` in `tests/api/second_copy_test.py` failed without the fix. So did `PutBack.AWalletWithASecondCopyMissesItsOwnRequestsAndNotTheOthers`,
`ALostRequestThatCommitsAfterTheImageHasCaughtUpIsNoticed` and `ALostRequestIsNoticedThoughAClerkHasEnteredItAgain`. `ARequestThatCommitsLongAfterACrashIsNoRestore` and `ACrashAtAnyMomentOfARequestIsNoRestoreThoughAnotherCopyEntersItToo` guard the other side.

A script outside the suite had eight clients race for references at two copies, one of them a group in half the runs, while it killed, stopped and paused them. No call was answered `restored` or `not_signed_in`.
