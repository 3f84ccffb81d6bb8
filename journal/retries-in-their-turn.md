# Retries in their turn

## The problem

Trying a draw-and-pay again should leave one draw and one payment of the reference standing. The wallet chose at entry whether to draw, and [was wrong both ways](bugs/ANSWER-1-a-retry-drew-twice.md).

## Who adds the draw

| Option | Result |
| --- | --- |
| Count the open requests at entry | Not built. An approval, a cut or another copy can still change them, so it is one more guess |
| Enter the payment alone, and let the judge add a draw | Not built. A draw with no record looks like another copy's after a restart, and an approver would have seen only a payment |
| **Enter a pair, and let the judge leave the draw out** | The record, the approval and the salt of a transaction stay as they are. A draw that was left out is forgotten when its payment is sealed |

A retry that fails keeps its draw, since only a draw can carry `no_room` or `frozen`. So the book keeps a draw's last committed round apart, and every look-up answers with that.
A retry holds in escrow what either verdict would take. It now has one rule for the line as well: if the line would not take the payment it is refused, where it used to commit and come back.

## Whose cash it is

Cash has no names, so we need a rule. A reference has its draw and its returns, less its payments and its repayment. Any other request spends other cash first, and then the oldest reference's.
A reference is followed only from its first failed or returned payment, since following every draw would cost each a row.

The rule must give the same result however requests are packed into transactions. So spending drains a counter of other cash, and the judge orders transactions by that as by any other.
A request that dips below it goes in a transaction that yields no cash. The cash between transactions is then the lowest that there was.

We first kept whatever was left for a failed payment, even if the draw's cash had long gone. That would have held paybacks back from being repaid, so a draw is counted whole or not at all.
Release 0.5 forgot all of a reference's cash when any of it was spent. We keep the rest, so that a retry for a smaller amount can use it.

## A plain payment behind its draw

A payment used to be withdrawn if an open draw of its reference and amount then failed. A clerk who waited for the draw's refusal got a commit from other cash instead.
One clerk's draw and payment are now judged in turn, as two rows of a file are. Whoever wants both or neither enters a draw-and-pay.
The payment still waits, and falls with the draw, if that awaits approval or is a colleague's or another file's. No clerk's order covers those.

## What is left

- A retry for more than its untouched draw is refused. Drawing only the difference would be better, but the ledger's readers know a pair by its equal amounts.
  We tried answering `conflict` at its entry (044ac56e). That was the old guess again, and the model found outcomes that depended on waiting in 4% of its histories.
- A retry with part of its cash draws its whole amount again. The remainder is spare cash, which can be repaid.
- An open retry that release 0.5 had entered as a payment becomes a pair at the upgrade. If it had been approved as a payment and its cash then goes, it draws with that approval.
- Another copy's repayment can be on its way beside the retry, as [before](one-judge.md#the-races-that-remain). That is the model's one excuse for a retry that pays without its cash.

## Tests that changed

Three scenes of the model and two tests of the wallet expected `no_cash` for a retry whose cash had gone, which was the bug. They now require a new draw in the payment's transaction, or its refusal on a stopped line.
The model had let a retry draw, or be refused, whenever its cash *might* have been spent. It now works that cash out by itself, excuses `no_cash` only for a larger amount, and plays one clerk's history twice, with and without waiting.
It also counts an invoice's cash as a limit, so a draw may wait for a held repayment that would dip into it (seed 7103656). Their order decides whether the retry draws.
