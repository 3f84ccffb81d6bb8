# Whose clock dates a seal

## The problem

In the first release the leader dated each seal by its own clock, and no seal could be earlier than the
one before. A validator whose clock was 40 days fast led for three seconds, and every later entry kept
that one future time. Statements left those entries out, a period ended early, and nothing warned.

A second fault had the same root. A statement ended at the wallet's own "now", though a seal that was
already on its way could be dated before that. Three of twenty grants fell between two statements.

## Options

- **Refuse a time that is far from one's own.** Followers would have to reject an entry of the log, which
  Raft does not provide for, and a limit only bounds the error of each step.
- **The median of the quorum that acknowledged.** With 31 of 60 answering, 16 fast clocks would carry it.
  That is a minority.
- **The latest time that a majority of all the validators have reported.** A minority cannot raise it. It
  can lower it when the rest are too few, and time then stands almost still until they are mended.

We took the last, since a time that is late heals and one that is early never does. The clock rides on the
acknowledgement, which costs eight bytes and no message. At first the leader used the reports as they came.
A seal was then dated up to a heartbeat (50 ms) early, and the test that seals are 250 ms apart saw 220. The
leader now adds the time since each report, by its monotonic clock.

The first sketch kept each voter's last report for the whole term. Then a clock that was fast, on a machine
that died, would count together with clocks that went wrong later. Silent voters now count as having
reported nothing, and a test stages it.

## Closing a period on an idle ledger

A period is over when no later seal can be dated inside it. We weighed three ways to know that:

| Way | Why not, or why |
| --- | --- |
| A seal every few seconds, busy or not | At one in 10 s, three million seals a year that every restore reads, and a statement still lags by 10 s |
| A time in the Confirm's answer | The next leader could date a seal earlier, unless the time is replicated. That needs a new log entry, and a place in the seals for validators that catch up from them |
| An empty seal on request | Needs no new state. The request names the seal's number, so hedges and repeats make only one |

With the empty seal, the last draw and the closing seal could share a millisecond, and a half-open period
could not both hold that draw and be closed. So each seal is now dated at least a millisecond after the one
before. That also lets statements be cut on a ledger whose time the first release had pushed into the future.

## Relatives

The first seal takes the time of the genesis draft, which one machine writes. Each bank now refuses a draft
that is in the future by its own clock. Certificates are still judged by each machine's clock. That can only
shut the machine with the wrong clock out, and it says why.
