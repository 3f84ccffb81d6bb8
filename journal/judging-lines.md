# When a request on a line is judged, and what "committed" hides

## The problem

Release 0.2 judged an acceptance, a cut or a write-off once, on entry, against whatever the wallet had read. It asked a quorum
only before a refusal. Tests on virtual time showed what followed:

- A copy that had not read a stop paid out 5,000 on the stopped line. So did an acceptance that was approved while a stop was pending.
- A file that accepted 1,000 and then wrote off 100 had the write-off refused, and a later row that spent the accepted cash too.
  A cut counted on a grant that was then refused. Of two payments that did not both fit, the bank kept the later.
- A release that was entered before its cut was read got no share of the reserve, and was refused.

Apart from that, a returned payment, a release that the bank gave back, and a stop that had been resumed all read as `committed`.

## Judging on a confirmed view

| Option | Why not |
| --- | --- |
| Ask a quorum, and then prove | It adds up to 0.5 s and a seal to each acceptance. A call with no proof beside it also shows a relay that a bank is deciding something |
| Let the relation know lines | It would need a note for each line, so a bank's decisions would queue on it |
| **Prove at once, and judge again before sending** | Chosen. Every proof already asks the question, and the answer normally comes before the proof ends |

A request that fails the second look costs its transaction's proof, and the others in it are planned again.

## Order on a line

One request at a time for each line would be simplest, but a bank accepts dozens of one borrower's payments in a transaction,
and would then need a commit and a seal for each. Sums of what is pending were the old way, and they count requests that may still fail.
So a request now waits only if the order could change an outcome, and is then judged on the sealed book alone.

The first design let a request wait for any earlier one. That makes an urgent stop wait for an approval in someone's file, and
the planner's own waits close cycles with it. Hence the rule in `line_queue.h`. A test runs random files, with approvals and restarts,
against the same rows entered one by one.

## The reserve at a restart

A request that overtook a held one may still be in flight after a restart, while the earlier one, now approved, is judged first.
Giving an approved request a new place in line would break a file's order. Waiting for all saved requests to settle can wait for ever
on a row that is behind another approval. So the wallet saves which requests overtook, and the planner serves those first where there is a reserve.

## Whose acceptance it was

The ledger lets one acceptance commit, but a copy that restarted took the winner's transaction for its own, so two clerks were told to wire.
A copy's mark inside the transaction would change a format that 0.2 reads. So the wallet saves each attempt's leaf, in the sync that runs beside the proof.
It does so for acceptances alone, since no other request makes its clerk act, and a draw then costs no further write.

The first idea was to clear the clerk's name when no leaf matches. But at a start an empty name is a sign of a restore, and 0.2 saved no leaves, so an
upgrade with an acceptance in flight would have ended every token. Hence `(unknown)`, which also does not claim that someone else wires.

## Undone requests

Changing `status` would break its promise never to change, and every program that sends until it is final. So `undone` is a field
beside it. Only the repeat of a stop or resumption is an error, because a program that knows nothing of the field would otherwise
leave a line open. A statement takes a payment's status from its own entries, since the same period must always read the same.

A payment's receipt has its caveat in the file, under a format of its own. Release 0.2 then says that it does not know the format.
With the old format it would have called a true receipt false, since it compares the whole file.
