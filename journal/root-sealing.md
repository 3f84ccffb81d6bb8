# When a root is sealed, and what the window remembers

## The problem

A proof takes 1 s and names a root, and the ledger accepts the last 64. Consensus commits an entry
every few milliseconds, so with a root for each entry 64 roots would last about a third of a second:
every proof would be stale on arrival, and proving again would never catch up. That is arithmetic,
not a measurement; the naive design was never built.

## Options

| Seal | Window | A new note is spendable after | |
| --- | --- | --- | --- |
| each entry | about 0.3 s at peak | the commit | Livelock |
| each N transactions | shrinks as load grows | for ever, when idle | Worst exactly at quarter-end |
| at most every 100 ms | 6.4 s | 50 ms on average | In the note-choice simulation it gained about 10% on waits of several rounds. A prover that takes 10 s fails |
| **at most every 250 ms** | **16 s or more** | 125 ms on average | Chosen |

A clerk's answer comes from the commit, not from the seal, so the interval costs a clerk nothing
unless the request must spend a note that has just been made.

After a stall, seals that queued up would flush the window in a moment. So there is one uncommitted
seal at most, timed from applying the last, and a seal with nothing committed is no seal.

## What the window must remember

"Retry" has to mean that these bytes never commit, or a wallet that frees its notes and proves again
races its own first attempt. A transcript that fails now can hold later (a pool is reopened), and a
root that is unknown now can be sealed later. So refusals are replicated state, kept until their
anchor leaves the window; from then on the stale root refuses them.

The checks run in this order: committed already, refused already, stale root, spent, transcript. The
first sketch had spent before stale. Then a stale transaction turns into a spent one as soon as its
replacement commits the same marker, and one set of bytes gets two kinds of answer in a row. With
stale first, the only change left is that an old refusal becomes "stale root", once.

A committed transaction needs its receipt for ever. An index of ids would add a seventh key to each
transaction's six. Instead the first nullifier's entry carries the id, so "committed already" is a
look-up that was needed anyway.

## Two smaller choices

- The id leaves the proof out. A real proof system is randomised, and a second proof of one
  statement must be the same transaction.
- An act takes a leaf as a transaction does. Then every seal has a new root, 64 seals are 64 roots,
  and a position is a leaf's index.
