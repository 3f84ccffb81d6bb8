# Knowing that a wallet was restored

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
| The shape of the files | Backups of 0.1 | A backup that lost its permissions on the way. Kept, only for stores with no counter |
| The counter on the ledger | Everything | Each change of a clerk would cost a proof and need the quorum, so nobody could be removed during an outage. Not built |

No sign is enough alone, and each is a few lines. A backup of 0.1 has the same bytes as a store that
was closed cleanly, since both follow a checkpoint. Only its mode (0600, where SQLite makes 0644), its
time and its missing write-ahead log differ. We checked this with a backup that 0.1 wrote, copied with
a plain `cp -r`, and with the live folder beside it, which opened as it was.

## Passwords

The first plan ended tokens and sessions only. But a removed administrator could then sign in with a
password and confirm the restore. So passwords are set aside too, and only `admin`, with credentials
that the operator has just made, gets in. They come back at the confirmation, since otherwise a party
would have to hand out a new one to every clerk in the middle of an outage.

## Readiness

`/readyz` answers 200 with the word `restored`. A 503 is more exact, but a load balancer would then keep
the administrator from the one call that ends the state. Repeats of known requests are answered too.
