# BOOK-61: a replay waited needlessly for paybacks

**Fixed.** Neither of these gave a wrong answer.

## Lost paybacks came back one for each seal

A line with hundreds a second would have needed many minutes for a few lost seconds.

**Cause.** A wave of the replay ends behind a correction, which it knew by a stake in the counter `steady`. A payback has such a stake too, though it changes nothing there.

**Fix.** A payback may follow paybacks in one wave. Each of their transactions takes the line's whole window, so that none passes another. A later correction books them again in the ledger's order, and would otherwise give other loans than before the recovery.

**Tests.** In `OutOfTurn.ManyPaybacksComeBackInFewSealsAndInTheirOrder`, 40 paybacks took 40 seals, and must now take at most ten. `loan_sim --recovery` now also delays validators unevenly during the replay.

## A draw-and-pay waited for another bank's payback

**Found by** the outside check. A bank was restored from its seed just after a recovery, so its lost return of a credit never came back. Its borrower's draw-and-pays from during the outage stayed pending, even those to another bank, and would have for a day.

**Cause.** A lost payment waits for the paybacks that had come before it, so that it spends the same cash as it did. That also held for a pair which had never had an answer, and for a payback that brings no cash.

**Fix.** Neither counts any more. Such a pair draws its own cash, as a new one does.

**Test.** `Replaying.ADrawAndPayThatHadNoAnswerDoesNotWaitForALostPayback`.
