# ANSWER-4: an earlier resumption undid a later stop

**Found by** the tester of a wallet's requests, and for terms by the review of causes.

**How it showed.** A program entered 300 grants and a resumption. A colleague's later stop committed, and then the resumption opened the line again. A file's terms replaced a colleague's later ones in the same way.
A file's stop could also wait for a clerk's later stop, which waited for the file, and then nobody could stop that line.

**Cause.** The order of a line's switches came from the order in which a pass of the judge met them. A pass meets rows last, whenever they were entered.

**Fix.** The docket lists each line's waiting switches by rank, and `precedence_of` says what a later one does about an earlier one of another clerk or file.
A stop withdraws a resumption, and terms withdraw terms, as they are admitted. A resumption waits for a stop, and an extension for one of the same loan. Every wait is for a lower rank, so there is no cycle.

**Not chosen.** Letting a stop wait for the resumption would put it behind a whole file. Withdrawing an earlier stop would leave the payments that it should have returned.
A table of each line's newest switch was not needed, since the withdrawal is saved with the admission.

**Cost.** A resumption can wait for a colleague's long file. A request can end as `withdrawn` with no clerk's name.

**Tests.** `Scene.AStopWithdrawsAnEarlierResumptionThatIsFarDownAQueue`, `Scene.AResumptionWaitsForAnEarlierStopThatIsFarDownAQueue` and `Scene.AFilesStopDoesNotWaitForALaterOneThatWaitsForTheFile`, which all failed on release 0.5.
The model now holds all of a copy's switches to their order of entry, where it had checked only one clerk's. It excuses a withdrawn resumption only if a stop of that line came while it was open.

**The tester of the fix** found two more forms, since a single request gets its rank only when it is approved. Approving an old stop or old terms withdrew a file's later resumption or terms, which release 0.5 had not done. And approving an old resumption or old terms still undid a later stop or terms.
Precedence now goes by the order of entry, and a stop or terms also withdraw the single requests that await approval. A request still waits only for a lower rank. All of `HeldSwitches.*` failed before that.
As second reader, the tester found the model's check of switches stricter. Its two new excuses are no wider than the new rule.

## A file that is not entered whole

**How it showed.** A row got its place in the order of entry only when it reached the desk. In a full or restarted wallet that can be long after the upload, so a file's resumption opened a line that a clerk had stopped meanwhile. A file's stop likewise undid a later resumption.
The first fix delayed the upload's answer, which helped in neither case. It is gone.

**Fix.** `Uploads` saves one ticket for all of a file's switches when the file is saved. It also notes each later stop or terms that is admitted before the file is whole, and a row that they overrule is withdrawn as it enters.
Files enter strictly in the order in which they were saved. A resumption or an extension that would have to wait for a row that the desk lacks gets 503 `busy`, which clients try again.

**Not chosen.** Taking that resumption and letting it wait would make it wait for a later rank, which can close a cycle. Entering a file's switches ahead of its other rows would have needed room that a full wallet lacks.

**Cost.** One small row in the store for each file that switches a line, and that `busy`.

**Tests.** `UnenteredRows.ALaterStopWithdraws…` and `UnenteredRows.AResumptionIsNotTaken…` failed without the fix. They replace a test on real processes that depended on the moment of a kill, and that passed with the fix too.

**The tester of the fix.** Random traffic of clerks, files, repeats, approvals and kills, at one copy and at two, gave no hang, crash or wrong cash in 1,433 requests. It did not check which switch had the last word, and its files were short. The staged test was removed, and `UnenteredRows.*` took its place, so that case no longer runs on a real process that is killed.
