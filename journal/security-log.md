# The security log

## The problem

A bank's security team could not use a wallet. A good sign-in, five wrong passwords, a bad token and the export of a statement left nothing in the process's log or in the audit trail.
The trail is prose, has amounts ("changed the approval amount from 10.00 to none"), and reading it needs `administer`.

## The design

`AuditTrail::add` takes a typed event beside its words and writes both in one task, so no change can have an entry without a line. Events that change nothing go through `EventIntake` into the same rows.
The rows are in the wallet's store, so groups, hosts and backups needed no code of their own.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where do lines go? | The store, read over the API | The process's log: a host's log is its operator's and not the member's, and a group has three. A file: it is not replicated, and not encrypted |
| One table with the trail? | One call, and two tables | The trail's numbers have no gaps, it is read whole at each start, and an administrator reads it by eye. Sign-ins would bury it, and could never be dropped |
| How are amounts kept out? | An event has no field for free text, and names a route by its pattern | Filtering the trail's words: each new sentence would be a new leak |
| How are types found? | The caller names one | Parsing the words, which may change |
| What is an export? | Any answer with `Content-Disposition`, and a short list of routes | A line in each handler: the next download would be forgotten |
| What is the cursor? | An id that follows the clock | A count: a restore takes it back, and a SIEM that asks for what follows 5,000 would silently miss the restore itself and all that came next |
| May administrators read it? | Only with the role `audit` | Having `administer` include it changes the roles that `GET /v1/session` lists, which programs send back to confirm a restore |

A clerk with no role at all can read the policies and the metrics, and the approval amount is among them. So a clerk whose only role is `audit` is refused those too.

## Floods

Anyone can cause a failure, and refusals are made on the network's threads before a body is read. There, an event costs one mutex and a search of at most 47 tallies. Only 30 events of a kind in each 10 s reach the wallet's loop, and then at most 20 tallies and one more for each type.
So failures write at most 53 lines in 10 s whatever their rate, and they share syncs that no call waits for. `AFloodIsCountedInFewLines` makes 5,000 refusals from 997 addresses and finds each counted.

On real processes, three clients sent bad tokens to one wallet as fast as they could, while a fourth drew one request at a time with 20 ms proofs. Each round took 6 s, and they alternated.
All 61,132 refusals were counted, in 93 lines. The machine was busy with other work, so the times show only that there is no large effect. A flood of wrong passwords was not timed.

| Refusals a second | 0 | 2,965 | 0 | 3,571 | 0 | 3,652 |
| --- | --- | --- | --- | --- | --- | --- |
| A draw's median, in ms | 98 | 81 | 75 | 79 | 72 | 72 |
| The slowest | 304 | 184 | 176 | 178 | 256 | 123 |

One ring for all lines would let a stranger push the evidence out by waiting. So failures and clerks' activity have a ring each, and changes have none. A constant flood turns the ring of failures over in about an hour, which a SIEM that polls never notices.

A host makes a backup after each entry of the trail. Lines of the intake do not count for that, or a stranger could cause backups.

## What is not logged

- A line of an export is saved up to a second after the export left. Waiting for the disk first would stop exports on a full disk, when they are most wanted.
- `pledger wallet seed` cannot open the store of a running wallet, and whoever can run it can also read the files with another program. A passphrase that comes from a KMS leaves its trace there.
