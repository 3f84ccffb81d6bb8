# Asking again for a history

**The problem.** After a recovery, release 0.5 made the last try of each lost request pending, checked them all against the new epoch's first seal, and handed them to their contracts at once. Six scripts of the testers showed money moving wrongly ([EPOCH-2](bugs/EPOCH-2-lost-requests-came-back-as-a-heap.md)).

**What was chosen.** `Replay` stands between the request book and the contracts. All lost tries are pending in the book, so repeats and look-ups work, but a contract hears of each only in its turn. A wave is as many as would commit in a row on the newest seal, and the pool judges it as one file. `Arrivals` knows which lost transfers of other members are back, and under which ids.

**Options that were thought through, and not built.**
- *One lane, and nothing else.* It mends a stop that passes acceptances. It cannot give a reversal its payback's new id, or hold a retry until the bank's return is back, and it leaves the auction out.
- *Hand everything over, marked as blocked.* A blocked entry holds up the later ones that depend on its counters, so one absent borrower would stop a bank. The judge would also have to hold several tries of one reference.
- *Wait for every earlier lost transfer.* That is the exact history, but a member whose wallet is gone would hold up all that came after. So a request waits only if it would otherwise fail, or if the order on its line decides a payment's fate.
- *One old transaction for each seal.* It needs no look ahead, but a busy program makes transactions several times faster than seals come.
- *Withdraw a retry whose first try another copy has made.* The newest try would then have failed, and a clerk could try again. So it is dropped.

**Wrong guesses.**
- We expected that order between members could not be kept. Each side only ever waits for what came earlier in the old ledger, so no cycle is possible.
- The first version looked at a pair's draw, and not at its payment, to see what it must wait for. The payment then came before a stop that had long ended, and was returned though it had been wired.
- The seeded check first demanded the same duties as before. Two cuts that come back together are rightly released as one, so it now compares those by their sums.

**Cost.** New requests wait for the waves, each of which takes a proof and a seal. A lost request can stay `pending` for a day, and keeps a hosted wallet awake. Clerks cannot end that wait sooner. The day is a judgement, and was not measured.

**What a bank cannot see.** A draw has no counterparty, so a bank's lost cut can come back before it. The borrower's wallet then [goes by the old order](bugs/ANSWER-17-a-recovery-refuses-a-wired-invoice.md).
