# A light wallet's request waits for the mail before it

## The problem

A covered draw went ahead of unread rows, and so [drew on a cut limit](bugs/LAG-2-a-light-wallet-drew-on-a-cut-limit.md). Pledges and moves of auctions waited until no row was unread, which may be never.
A proof that had to wait for the head was dropped and made again at once, so one pair cost 55 proofs.

A hint does not say whether its row is a cut. So a wallet must wait, or draw blindly, or fetch faster and [show its mail](how-fast-slots-go.md). It waits.
Hints have since come to [say how much a row may cut](floods-and-watermarks.md), and the rules below hold for the requests that this does not let through.

## The rules

| Rule | What it gains |
| --- | --- |
| A request notes the tip's end at its entry or approval, and is in no draft until the head is there | No cut is missed. This replaces the hold on refusals and the gate for other contracts |
| A proof that was dropped for mail is made again only once it could be sent. One that waits for an earlier receipt is not dropped | A refusal under endless mail is dropped once. It was dropped 174 times, and had no answer after 200 s |
| A batch of slots ends where the last request's mail does | Rows come in shuffled batches, so a request would otherwise wait for all that came until its batch began |
| A pair behind eight rows or more asks for its confirmed position at entry, which its stand-in now does | Under three rows a second it takes 22 s and one proof. It took 50 to 89 s |

## What was left out for privacy

| Option | Why not |
| --- | --- |
| Every request asks for a confirmed position at entry | A call with no transaction after it would show a relay each draw that follows a grant. A pair behind many rows already made such a call every second. So a refusal also waits for the mail from before its first proof |
| A batch ends at each request's mail | A busy wallet would fetch its rows in order, and validators could link them |
| Keep a proof until the mail is in | Its old root would show the mail |

None of these was built. The wait itself has a price: a lender that floods a borrower now holds back all its transactions, which that lender and a relay can see together. That became [LAG-17](bugs/LAG-17-a-flood-silences-a-light-wallet.md).

## A wrong guess

With all four rules the pair still took 42 s, and we suspected the batches. It had committed after 23 s. Its answer then waited for its own seal, to give the payment's id.
