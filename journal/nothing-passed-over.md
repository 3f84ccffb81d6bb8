# Passing over nothing that a caller sent

## The problem

Three wrong answers had one shape: the program succeeded without doing what it was asked. `/v1/balances?until=2020-01-01` gave today's figures. A cursor from a trial ledger gave a healthy
stream with no events. `wallet seed` to a full disk left an empty file, and exited 0. The new test found 97 ways for a route of release 0.4 to take or misreport an unknown name, counting queries and bodies apart.

## Unknown parameters

Handlers that read a query already refused unknown names, and the fault was in those that read none. A check in each of them would be forgotten in the next route. Noticing after the handler
that the query was never read is too late, since it has acted. So the router refuses every query unless the route says that it reads one, and a test tries every operation of the API's description.

That broke our own `auction bid`, which had always sent a `wait` that the auction's routes ignored. They now honour it. A name that is given twice is refused too, since only the first counted.

## Cursors

Refusing only a cursor beyond the ledger's end would fix the reported case. But a real ledger is usually longer than the trial one, so the foreign cursor lies inside it and hides the member's
earlier entries. A cursor must therefore be the sequence of one of this member's entries, or zero. That also tells a program whose last event was lost in a recovery. Another copy of the wallet may
have given the cursor a moment ago, so a wallet catches up before it refuses. The cost is that `sequence - 1` is no longer a cursor, which three of our own tests had used.

The first version answered 503 while the wallet was starting, where the stream used to wait. A browser's `EventSource` gives up for good on that, so it now waits for the wallet to catch up.

## Output

The check is made once, where the program ends: it flushes, closes a copy of the descriptor so that a network file system reports, and catches what `fmt` throws. A closed standard output is the same kind of
fault, and worse, since the next file that the program opens takes its number. That number is now held by a descriptor that refuses writes.

## Issuing authorities

OpenSSL trusts only self-signed certificates unless it is told to accept a partial chain, as curl does. That is now the default, but not between validators. They know each other by the last certificate of
the chain, so a joiner that named a peer's own certificate as its root would change who that peer is taken for.
