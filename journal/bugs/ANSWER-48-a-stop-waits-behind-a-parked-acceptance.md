# ANSWER-48: a stop waits behind a parked acceptance

**Fixed, in two steps. Found by** the tester of the judge's fixes.

**How it showed.** A file had a wire that awaited approval, an acceptance and a stop. The stop was approved and stayed `pending`. A colleague then accepted another payment on that line, and was told to wire it. The same happened to the single stop of a clerk who had repeated that acceptance.

**Cause.** A stop follows the earlier acceptances of its own file or clerk, since it would change their outcome. Those could always be held for approval, and since [the fix of ANSWER-42](ANSWER-42-a-row-that-books-a-loan-passes-a-held-one.md) they also wait behind a held payback. Nothing kept other clerks' acceptances behind the stop.

**Fix.** An acceptance waits for an earlier stop on its line, whoever entered that, as a resumption does. It is refused once the stop commits. A stop that awaits approval holds nothing up, and nor does one that comes after the acceptance.

**Cost.** Acceptances on a line also wait while a long file works its way down to that line's stop.

**What that left.** The stop itself still waits, so payments are not returned meanwhile. Another copy of the wallet does not know of it, and nor does this one until a long file's upload has entered that row.
Letting the stop pass would refuse an acceptance that the file's order commits, and send its payment back for good. Deciding on the held row ends the wait, and another clerk's own stop does not wait.

**Tests.** Two of `ParkedAcceptance.LetsNoColleagueAccept…` failed before the fix. The judge's model allows the new wait, and fails any history in which an acceptance passes such a stop.

**The tester of the fix.** On the real programs, nobody is told to wire in either form of the script that first showed it. An acceptance waits only for a stop of an earlier rank, so the two cannot wait for each other. 1,000 fresh histories of `--switches` pass.
The model's new demand is stricter than before, and its new excuse is the one that resumptions have. It covers only a stop at the same copy that needs no more approval. It is a little wider than the wallet needs, since it also covers a stop that was entered later, while the acceptance awaited approval.

## The second step: a stop waits for no person

**How it showed.** The tester of known bugs approved such a stop, and 25 s later the borrower drew and paid 700,000.00 more on that line.

**Fix.** A parked request holds a stop only if its own wait will end without a person. `Run::Pass::park` notes those on a counter of their own, `ahead_of_stops`, and a stop reads that in place of `unstopped`. When the stop gets its turn, the acceptances that it passed end as `overtaken`, and the resumptions as `withdrawn`.

The same mistake had three more forms, which this cures too. A stop waited for an earlier resumption of its file that awaited approval, for an earlier stop that did, and behind a clerk's repeat of another file's waiting row.

**What was not taken.** Letting a stop pass everything that is parked is simpler. But a file of a reversal, a payback, an acceptance and a stop would then lose its acceptance though nobody was waited for.

**Cost.** If an approver approves a file's stop before the rows above it, those acceptances are lost, and their payments go back. A colleague's stop has always done that. A stop that passes reads its lane's earlier open requests once.

**Tests.** `ParkedAcceptance.HoldsUpNoStop…` and `Scene.AStopPassesTheSwitchesOfItsFileThatAwaitApproval` failed before the fix. The model now fails any history in which an approved stop is still open at rest. Its one new excuse is for an acceptance that is called overtaken, above a stop of its line, if at the stop's start it awaited a person or followed a request that did. That request must concern its line or take cash. The second reader found that the first form of this excuse took any held row of the lane, and that no scene still had an approved stop that waits. Both are mended, with two more scenes.

Four tests of `LineOrder` and two of `ParkedAcceptance` had demanded that the stop wait, and now demand the opposite. The property that a file ends as its rows would one by one leaves out the rows that a stop has passed, and checks that each of those had a held row above it and a stop below.

A later sweep of the model (seed 12461) found one more form. The file's acceptance only repeated a single request that awaited approval, which the judge does not know. Approved just after the stop had passed, it was refused. The wallet now overtakes it through its seat.

**Further seeds of `LineOrderProperty`** (20017 and 20020) had a write-off that counted on an overtaken acceptance, and was overtaken with it. The check that I had added allowed no withdrawal of a write-off at all. Such a row now stays in the run that goes one by one, where it must fail too. So only acceptances and resumptions are ever left out of the comparison, as before.

**A second reader found `LineOrderProperty` weaker than it was.** It leaves out an overtaken acceptance or a withdrawn resumption if a row above it was ever held, even one that was approved long before the stop had its turn. The judge's model does check that a person was awaited. To tighten the property, note the held rows at each approval. Also, `AStopThatWaitsInAFileHasNotUndoneAResumption` now holds the stop itself, since an approved stop no longer waits.
