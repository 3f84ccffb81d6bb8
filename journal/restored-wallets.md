# Knowing that a wallet was restored

How a store tells a successor from a second copy has since changed: see [declared succession](declared-succession.md).

## The problem

A wallet's store holds its clerks, their credentials and the approval amount, and the ledger holds
none of them. After a restore by the runbook, a removed clerk's token approved a draw. After a restore
from the seed there was no approval amount, so a large draw committed with no second clerk. Nothing
warned of either. The cure is plain: end the credentials and wait for an administrator. The hard part
is that a restored store looks just like one that was only stopped for a while.

## What could tell

| Sign | Catches | Misses, or gets wrong |
| --- | --- | --- |
| A flag that the operator passes | Whatever the operator remembers | Everything else. Kept, as `reset-admin --restored` |
| A mark written into each backup | Our own backups, on any machine | Copies made with `cp`, and backups of 0.1. Kept |
| The store's inode and birth time | Every copy | A file overwritten in place. Worse, it ends every token when a wallet is merely moved to a bigger disk. Dropped |
| A counter in the store and in a file beside `data/` | Any older copy of the folder | A snapshot of the whole machine. Kept |
| The same, treating a missing file as a restore | New machines too | A container whose only volume is `data/` would lock itself at every start. Dropped |
| Requests on the ledger that the store did not make | Snapshots, and `init` with a used seed | A snapshot with no request since. A party that runs two copies would be locked at each start, so a wallet that has met another copy while running ignores this sign. Kept |
| Requests on the ledger whose salt names this store, and which it lacks | Snapshots at a party with two copies, and a lost request that commits late | Requests that 0.3 made. Kept: see [REC-40](bugs/REC-40-an-image-after-a-second-copy.md) |
| The shape of the files | Backups of 0.1 | A backup that lost its permissions on the way. Kept, only for stores with no counter |
| A mark on the ledger after each change | Snapshots with no request since | A change whose mark has not committed. Kept: see below |

No sign is enough alone, and each is a few lines. A backup of 0.1 has the same bytes as a store that
was closed cleanly, since both follow a checkpoint. Only its mode (0600, where SQLite makes 0644), its
time and its missing write-ahead log differ. We checked this with a backup that 0.1 wrote, copied with
a plain `cp -r`, and with the live folder beside it, which opened as it was.

## Marks

Release 0.2 had none. We had reasoned that a change would then need the quorum, so that nobody could be removed
during an outage. That was wrong: only the *answer* needs it. Without marks, a wallet that was put back
from an image said `ready`, and a removed clerk drew 900,000 with no approval.

| The mark is | For | Against |
| --- | --- | --- |
| A withdrawn request of the wallet's own | Restarts and detection come free | It shows in history, events and statements, in 0.2 too, and the sign for requests is off for a party with two copies |
| A new kind of memo, or a contract | Plain to read | A 0.2 member of a group stops at an own row that it cannot read, and another contract's id is public |
| Any blank transaction that the store does not remember | No format | A bank's posts are blank too, and one copy's marks would lock the other |
| A blank pool transaction, with the store's id and a number encrypted in its salt | 0.2 reads it as housekeeping, and each copy knows its own marks | Chosen |

- The number is given when the mark is drafted, which is after catching up. A number that rose with each change
  would let an image that starts offline reach the lost number by itself.
- The check in the salt has 40 bits. A chance match changes no balance, since the pool reads the row all the same.
- A change is answered about a proof and a seal later than before. With no ledger it is in force at once, and gets 202. An error would
  be false, and would lose a token that is shown only once.
- Until it has caught up, the wallet takes only changes to its own clerks, policy and backups. A removed administrator
  could otherwise export the viewing key from an image that is cut off. Whatever they change comes before the confirmation.
- One gap is left. A store takes a new id when it is restored, and a party with two copies ignores other stores'
  marks. So such a party misses an image from before a restore, if the lost store made no mark after that image.

## In a group

`reset-admin` was refused on a member, since the three stores change only together. So a group that counted as
restored had nobody who could confirm it. A route that takes a token from the seed would have let a leaked seed
in from the network, and needs the command to trust the company's certificate. The command now leaves an encrypted file in
the member's folder, which the member forwards to the leader. The store remembers each one's id, so a file that
outlives a crash is not applied twice.

## Passwords

The first plan ended tokens and sessions only. But a removed administrator could then sign in with a
password and confirm the restore. So passwords are set aside too, and only `admin`, with credentials
that the operator has just made, gets in. They come back at the confirmation, since otherwise a party
would have to hand out a new one to every clerk in the middle of an outage.

## Readiness

`/readyz` answers 200 with the word `restored`. A 503 is more exact, but a load balancer would then keep
the administrator from the one call that ends the state. Repeats of known requests are answered too.

A Confirm succeeds while every validator is below its disk reserve, so `/readyz` said `ready` when nothing could commit. A reply has
no spare field that 0.2 would accept, so the probe asks for a seal number that cannot exist, and a validator with no room answers
that with `busy`. The client then looks for another, as for any call. A validator's own `/readyz` stays 200, since
relays send reads by it.
