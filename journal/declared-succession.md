# A restored store declares whose place it takes

[The rule as it stands](which-copy-replaces-which.md) mends several edges of this design.

## The problem

A store that read another store's transaction had to decide whether that store was its successor or a second copy. It went by whether it had been running when the transaction committed, and by which stores it had met before.
That guess was wrong in both directions, and each fix added state: [GUARD-4](bugs/GUARD-4-images-that-passed-unnoticed.md), [REC-41](bugs/REC-41-a-restart-just-after-a-meeting.md), [STORE-6](bugs/STORE-6-copies-met-before-the-upgrade.md) and [OPS-61](bugs/OPS-61-a-crash-just-after-another-copys-mark.md).
Two faults were left. A sound copy that had been stopped counted as restored ([OPS-58](bugs/OPS-58-a-sound-second-copy-is-called-restored.md)). And `admin` was spared if its credentials were written "since the store last caught up", which an image says too ([OPS-57](bugs/OPS-57-an-image-kept-a-new-administrator.md)).

## The design

- A *copy* is one of a party's wallets, with its own clerks. It keeps its id through restores. `wallet restore` and `reset-admin --beside` make a new one.
- A restored store's first mark is a *declaration*. It replaces the other stores of its copy, or of all copies if it comes from the seed and so does not know which it is.
- A store is stale if the ledger has a declaration that replaces it, or a transaction of its own that it lacks. Whether it was running has no part in that.
- `reset-admin`, `restore` and `init` ask the ledger for its position, and save it with the credentials. A sign before that position spares `admin`, and a later one does not.
- A store from `wallet init` claims to be the party's first. Any other store's transaction refutes that, until the ledger has one of its own or a declaration of a copy beside it. A store from 0.4 that had met no copy starts in the same state, so its images are still noticed.

The declaration fits format 2's salt. Its check has another domain, and the copy's 24 bits take the place of the nonce. Release 0.4 reads it as housekeeping.

## What else was considered

None of these was built.

| Way | Why not |
| --- | --- |
| Only two declarations, "replaces all" and "runs beside" | One of two copies loses its disk. If its restore replaces all, the other's tokens end. If it runs beside, an image of its lost store is replaced by nothing, and brings a removed clerk back. Hence the copy's id |
| Issue credentials only from a running wallet, once its declaration has committed | It needs no call from the command, and is as exact. But every restore gains a step, `wallet init` could write no `admin.toml`, and the declaration would have to come before anyone can sign in, so a trial restore would end the live wallet's tokens |
| Date the credentials by the machine's clock | A clock that is ahead lets a removed `admin` in |
| Let a second restore name the first one's id | A restore from the seed or from a backup does not know it |
| Spare undated credentials | That is OPS-57 again, for any restore made in an outage |
| Take any undeclared store's transaction for a sign, always | A replaced store still sends its pending requests, and would unseat its successor |

## What the first draft got wrong

A removed administrator who reaches an image before it has caught up can give `admin` a token, which the restore would then spare. Release 0.4 had that too. A change by any other clerk now ends the sparing.

A store from 0.4 got its place from any mark of its own, also from one that it read while catching up. If it had stopped just after a change of clerks, it then missed a successor that 0.4 had restored, and went on with its old tokens.
An upgrade of real wallets showed that. Such a store now gets its place only from a request that ends after it has caught up.

## Tokens from before catching up

A restored store spared its credentials from an older sign only until its first change. After that it might be an image with older tokens, whose `admin` alone had been reset.
So a token that was issued before the store had read an earlier restore's declaration was ended, and its call was still answered 200. The store also forgot that it was declaring, and so replaced nobody until its next change. [A storm found it](promise-check-for-0.5.md#a-clerk-who-was-shut-out).

A store now saves the position at which it last ended every credential. A sign from before that position ends nothing. If a later sign ends a token while its call waits for the mark, the call fails with `restored`.

| Other way | Why not |
| --- | --- |
| Refuse to issue tokens until the store has caught up | A restore from the seed can take hours, in which no program could be set up, and a leaked token could not be replaced in an outage |
| Spare every token whenever the sign is older than `admin`'s credentials | `reset-admin` on an image would then revive a revoked token. `RestoredTwice` has that story too |

## A thief of the seed

At first `wallet restore` replaced all unless it was given `--beside`. But that verb is how the manual had always made a second copy, so three scripts that followed it ended the first copy's tokens, and the two copies then unseated each other at every confirmation.
It now runs beside the others unless it is given `--replace`.

A thief can give that too, again and again, and each declaration ends the credentials that the party needs to lock itself. No store can tell that declaration from its owner's.
So the four calls that lead to a new key also take a token that is derived from the seed: the lock, the viewing key, the proposal and the consent. Nothing on the ledger ends that token, and it allows nothing that the seed does not.

| Other way | Why not |
| --- | --- |
| Stop the wallet and run `reset-admin --beside`, whose new copy no thief can name | This was built first. It is a second procedure for the worst hour, and needs the wallet's machine |
| Let an administrator's ended token still lock and consent | A removed administrator could then lock the party through any old image |
| Let a wallet that is running ignore a declaration | That is the guess from timing again, and a machine that is given up while it runs would keep its clerks |

## What it costs

- A lost wallet that is rebuilt by a plain `wallet restore` is replaced by nothing, so an image of it with all its marks would serve its old clerks. The runbook rebuilds one with `wallet init`, which replaces all, and `restore` says when to give `--replace`.
- The three commands wait up to four seconds for a ledger that is out of reach, and warn. Credentials that could not be dated end if the store has any earlier restore still to read, and `reset-admin` must be run again.
- Two copies that 0.4 made both count as the first copy. Restoring one replaces the other, once, after which `reset-admin --beside` parts them.

## The limit that stays

A disk that is put back can lose what had not reached the ledger. [GUARD-14](bugs/GUARD-14-image-before-an-unmarked-change.md) shows two histories that no wallet can tell apart, and [LOSS-17](bugs/LOSS-17-old-images-of-a-group.md) and [STORE-13](bugs/STORE-13-a-damaged-inode-of-the-mark.md) are the same for a group and for `fsck`.
Their expected failures are now tests of what is promised: the answer does not claim more, and a declared restore ends the credentials.

## The test

`succession_test.cpp` runs every sequence of four steps out of seven on the real service: take an image, put it back, restore it, restore from the seed, reset `admin`, remove a clerk, and remove one at a second copy. It keeps an image from after each step.
At the end it starts every image from before a removal, and each must count as restored and admit no token that was ended. No sound store may count as restored, and the operator's newest credentials must work.

Its first run found a history that we had not thought of: a restore is prepared and given up, the store before it goes on, and an image of the restore is started later. That counts as restored, and admits the `admin` of its own `admin.toml`.
No store ever ended those credentials, and the image is exactly a restore that was prepared while the old wallet still ran, which must work. So the test's model changed, and the next confirmed restore ends them.
