# Which answers need fresh books

A wallet answers from the seals that it has read. That is enough for an outcome, which never changes. It is not enough for three kinds of answer, which an unread seal can make wrong:

- an order to wire ([ANSWER-3](bugs/ANSWER-3-told-to-wire-a-payment-that-goes-back.md));
- taking a `try_again` for a repeat;
- saying that a payment, loan or payback does not exist.

A call has *fresh books* once the wallet has read all that had committed when the call arrived.

| Option | Result |
| --- | --- |
| Each route states how fresh its books must be | Not built. `POST /v1/requests` gives all three kinds, and must also take a plain draw in an outage. So the need belongs to the answer, and not to its route |
| Trust a wallet that knows of no second copy to say who wires | Not built. A copy can be made, and can cancel, while the first is cut off |
| Have the ledger close a seal, as a statement does | Not built. An open Payments screen would make an empty seal every two seconds |
| A flag on the call, set after one Confirm | Chosen. `who_wires` reads the flag itself, so a route that forgets to ask cannot say `you`. Calls that wait together share a Confirm |

A question about one acceptance gets `catching_up` without fresh books, and not `unknown`. A program hands `unknown` to an administrator and never asks again, so a short outage would have left loans unwired.

## An acceptance after a stop

No stop can be sure to conflict with another copy's acceptance, unless all of a line's acceptances take turns. That stalled busy lines when 0.5 tried it.
Reading a late acceptance as void would change old books. So it counts, and the bank's wallet cancels it.

The first plan let only the process that had sent the acceptance cancel it. A crash would then have left it to an administrator.
The store now saves the position from which this release has sent its transactions, and the salt says which store sent one.
The test of that found that `sent_before_restart` knew no transaction with an acceptance for its own, since it compared an amount that the ledger does not hold.
