# ANSWER-48: a stop waits behind a parked acceptance

**Fixed in part. Found by** the tester of the judge's fixes.

**How it showed.** A file had a wire that awaited approval, an acceptance and a stop. The stop was approved and stayed `pending`. A colleague then accepted another payment on that line, and was told to wire it. The same happened to the single stop of a clerk who had repeated that acceptance.

**Cause.** A stop follows the earlier acceptances of its own file or clerk, since it would change their outcome. Those could always be held for approval, and since [the fix of ANSWER-42](ANSWER-42-a-row-that-books-a-loan-passes-a-held-one.md) they also wait behind a held payback. Nothing kept other clerks' acceptances behind the stop.

**Fix.** An acceptance waits for an earlier stop on its line, whoever entered that, as a resumption does. It is refused once the stop commits. A stop that awaits approval holds nothing up, and nor does one that comes after the acceptance.

**Cost.** Acceptances on a line also wait while a long file works its way down to that line's stop.

**What is left.** The stop itself still waits, so payments are not returned meanwhile. Another copy of the wallet does not know of it, and nor does this one until a long file's upload has entered that row.
Letting the stop pass would refuse an acceptance that the file's order commits, and send its payment back for good. Deciding on the held row ends the wait, and another clerk's own stop does not wait.

**Tests.** Two of `ParkedAcceptance.LetsNoColleagueAccept…` failed before the fix, and `ParkedAcceptance.HoldsUpNoStop` is expected to fail. The judge's model allows the new wait, and fails any history in which an acceptance passes such a stop.

**The tester of the fix.** On the real programs, nobody is told to wire in either form of the script that first showed it. An acceptance waits only for a stop of an earlier rank, so the two cannot wait for each other. 1,000 fresh histories of `--switches` pass.
The model's new demand is stricter than before, and its new excuse is the one that resumptions have. It covers only a stop at the same copy that needs no more approval. It is a little wider than the wallet needs, since it also covers a stop that was entered later, while the acceptance awaited approval.
