# ANSWER-15: another copy's earlier resumption undoes a later stop

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A resumption and terms of 1% awaited approval at one copy of a bank's wallet. Two seconds later a stop and terms of 9% committed at the other copy, and the first copy read them. The earlier two were still listed for approval, and once approved they reopened the line at 1%. The same happens with no approvals if the first copy has lost its relay when it takes them. At one copy the line stays stopped at 9%, as the page on lines promises.

**Cause.** `OpenRequests::save_admissions` withdrew earlier rivals only when this copy's own judge admitted a stop or terms. Nothing did so when one came from the feed.

**The first fix** withdrew the earlier rivals when a seal brought another store's stop or terms, and dated that request half a second before its seal. It left two faults.
A resumption that was already on its way still reopened the line. And its tester found the opposite mistake: terms that had waited for approval at one copy withdrew later ones at the other, since the seal was far later than their entry.

**Fix.** Each stop, resumption or terms that commits is followed in its transaction by a *stamp* (`rules/serial.h`). The stamp's request key is the line's next number, and its amount is the time of the request's entry.
Of two copies that switch a line from the same books, only the first gets through. The other reads the stamp, withdraws its open requests that were entered earlier and would undo that one, and proves the rest again.
That includes a stop which another copy's later resumption has overtaken, unless it still awaits approval. At one copy such a stop would have committed first, and the line would have ended open too.

| Option | Verdict |
| --- | --- |
| Put the time in the request's details, and let every reader go by it | Not built. The relation allows a stop no details, so it needs a new format, and a borrower on 0.5 would disagree with its bank about the line |
| Send the later stop again unasked | Not built. The line is open for a second or two, and for good if the wallet is off |
| Take the line's serial | Not built. An urgent stop would wait for paybacks, and could lose to another copy's stream of them |
| **A series of keys of its own** | Chosen. The ledger's order stays the only one, so borrowers, validators and the format are unchanged |

**Cost.** A switch takes two of a transaction's 64 keys. One that races another copy's on the same line takes a second proof, and must first read the feed. A resumption no longer needs confirmed books.
[ANSWER-20](ANSWER-20-a-fast-copy-undoes-a-later-stop.md) deals with wrong clocks. A resumption counts as no later than its seal, so a fast clock cannot withdraw a stop that came after that. A copy of 0.5 makes no stamps.

**Tests.** `bug_ANSWER_15_terms_*` and `Scene.AResumptionThatIsOnItsWay…` were expected to fail, and pass. `bug_ANSWER_15_a_stop_*` failed before the first fix. Five more scenes cover both orders, an approval and a restart.
The model's `is_overruled` is strict again: the other copy's switch must have been entered later. `check_switches_across_copies` no longer excuses a request that was on its way, and `judge_sim --switches` plays such races.
With the strict check, seed 124000151 of `--races` found one more form. A file had a resumption and then a stop, and another copy got that very stop through. The two rows had one time of entry, so the resumption stayed. Their tickets now order them.

**The tester of the fix.** On the real programs, two copies entered about 3,000 random switches while they were killed and cut off, and the last entry decided in all 42 rounds. Stamps held across a new key, a restore, and three recoveries that lost switches of both copies. A borrower on 0.5 saw the switches and no stamp. A copy on 0.5 gave [ANSWER-32](ANSWER-32-a-copy-that-was-upgraded-late-hangs.md).
`check_switches_across_copies` is stricter than before, and its one excuse is for a repeat of a request that was entered earlier. `is_overruled` is stricter for a resumption. It now excuses a withdrawn stop too, as the manual does, but does not check the manual's exception for one that awaits approval, so `PausedCopy.KeepsAnEarlierStopThatAwaitsApproval` does. The driver's `had_left_before` drops only an attempt whose transaction had left before the call.
One promise is weaker on purpose, and the changelog says so: a stop can be withdrawn, and then returns no payments.
