# One effect and one answer for each request

## The problem

A clerk repeats a request after a timeout, a crash or a restore, perhaps at a second copy of the
wallet. Note nullifiers do not stop that, since the repeat may pick other notes. And a wallet that
answers from its own view can be wrong: it may lag the feed, or not be the only copy.

## The choice: only the ledger gives outcomes

Each request spends a marker, and so does its refusal. ([Request keys](request-keys.md) have since
taken the markers' place.) The wallet's store is then a cache of the
ledger plus the requests that are pending. Notes, answers and history are written only when a seal is
read, by one piece of code, whether the transaction was this wallet's, another copy's, or found in a
restore. The clerk is answered on the receipt with nothing written, because a restart catches up with
a confirmed position before it shows anything.

Writing at the receipt was considered and not built. It adds a sync for each transaction, and a second
path that must agree with the feed's.

## Saving an attempt without waiting for the disk

An attempt must be durable before it is sent, and its proof is the last thing made. These were
reasoned about; only the last was built.

| Saved | Cost |
| --- | --- |
| The transaction, once proved | A sync between the proof and the sending, on every clerk's wait |
| The statement and its witness, while proving | About 10 kB of paths for each attempt |
| **Its leaf and effects, while proving; the proof only if no verdict comes in 500 ms** | A crash may cost one more proof |

After such a crash the wallet proves a new statement from the same pieces and markers. Only one of the
two can commit and both have the same effect, so the pieces stay held throughout. If the old one wins,
the wallet knows it by its leaf.

## Two mistakes, with one cause

The first engine added the receipts that it held to its sealed balances, so that a clerk saw its own
commit at once. That sum need not be any state that the party had: it can include a draw and miss a
grant that was ordered just before it.

- The simulator found refusals of requests that had been covered at every position, in 8% of seeds
  (fixed in 319af82).
- The promise check found such balances in about 5% of reads, with no faults at all (64a036f).

The wallet's own tests had both a grant that the feed had not shown and a draw in flight, but never
together. Now refusals and balances use sealed state alone. It costs a read just after an answer up to
one seal, and as much for a refusal that is waiting for competing requests.

## Smaller decisions

- A conflict's final answer waits for the outcome of the request that holds the `ref`. Another copy may
  still win the marker with this very content.
- A refusal is not withdrawn for a *later* repayment that is still in flight. Requests are judged in
  order of entry, which is what a file's author expects.
- "Try again" may name another amount. The refused round moved nothing, and a smaller draw under the
  same invoice number is the usual next step.
- Every attempt asks for a confirmed position, though only refusals need one. A test compares the
  times of a refusal's calls with a draw's. A refusal that waits for competing requests is still sent
  later than a draw would be.
