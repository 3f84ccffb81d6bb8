# ORDER-2: another copy cancelled a wired payment

**Found by** the tester of the payment hub, on release 0.7.

**How it showed.** A clerk at a second copy cancelled what the first copy's hub had wired, and the hub wired the retry too. And if the first copy was restarting while the second accepted a payment, the first made an order of what the second's clerk was told to wire.

**Cause.** The second copy has no orders, and took that for "not wired". The first took an acceptance with an unknown clerk for one of its own.

**Fix.** One function, `maker_of`, says whether this store or another copy made an acceptance, or that it cannot tell. Orders and `wire.by` both go by it.
A store refuses to cancel an acceptance that is not its own if the ledger has another store's mark after that acceptance, since a file leaves only after one. That also covers a restore from before `hub on`.
But the hub could take its file while the cancellation is on its way. So a store with a hub announces that, in one mark whose nonce only the party can recognise, and a copy that has read this refuses from then on.
It lists an `unknown` order, which an administrator and an approver can resolve as `not_wired`, but cannot send. If they were wrong, the hub's store makes the retry's order `unknown`.

**What failed.** We first refused whenever another copy ran. An earlier release's script, in which one copy of a bank with no hub cancels what the other has accepted, then could not be staged. That is plain use, so the announcement replaced it.

**Cost.** A mark does not say what it is for. So a bank with no hub needs two people too, if the store that accepted has since changed a clerk or held a request for approval.

**What stays.** A hub of 0.7 announces nothing, and a copy of 0.7 refuses nothing. Beside such a hub, a file that is taken while a copy's cancellation is on its way can still leave.

**Tests.** `Cancellations.AnotherCopyWaitsForTwoPeoplesWord`, `CancellationsWithNoHub.*` and `Giving.WhatAnotherCopyAcceptsDuringARestartGetsNoOrder`, which fail on 0.7, `CancellationsAtACopy.*`, and the model of [ORDER-1](ORDER-1-a-wired-payment-could-be-cancelled.md).

The promise check's lender cancels at any copy, and so met the new refusal. It now does what the message says, and sends the cancellation again. The check still demands that each commits exactly once.

The check lets that refusal pass only at a store that was not itself told to wire the payment. It tells stores apart by their count of ended tokens, which also grows when a clerk is removed, so in tours that remove clerks it excuses more than it should.
