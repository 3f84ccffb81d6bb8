# ANSWER-15: another copy's earlier resumption undoes a later stop

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A resumption and terms of 1% awaited approval at one copy of a bank's wallet. Two seconds later a stop and terms of 9% committed at the other copy, and the first copy read them. The earlier two were still listed for approval, and once approved they reopened the line at 1%. The same happens with no approvals if the first copy has lost its relay when it takes them. At one copy the line stays stopped at 9%, as the page on lines promises.

**Cause.** `OpenRequests::save_admissions` withdrew earlier rivals only when this copy's own judge admitted a stop or terms. Nothing did so when one came from the feed.

**Fix.** When a seal brings another store's stop or terms, the wallet withdraws the rivals that were entered before it, including the rows of a file that is not entered whole. A resumption or terms is now sent only on confirmed books, so a copy that was cut off reads the stop first.
The ledger does not say when the stop was entered. Half a second before its seal stands for that moment, since a proof takes a second and a seal a quarter. So a resumption that is entered once the stop has been answered survives, even at a copy that is behind.

**Cost.** A resumption waits for the feed. The comparison uses the wallet's clock, so an error in that shifts the moment by as much.

**What is left.** A resumption whose books were confirmed before the stop committed can leave before its copy reads the stop, and a transaction cannot be called back. The two were then open at once, and end as if the resumption had come second.
Making both take the line's serial would let only the first commit. That was not built, since an urgent stop would then wait for paybacks, and could lose to another copy's again and again.

**Tests.** `bug_ANSWER_15_*` failed before the fix. `Scene.AnotherCopysStopWithdraws…` and `Scene.AResumptionLiftsAnEarlierStop…` cover both orders, and the model checks that no copy sends an earlier resumption once it has read a stop. `Scene.AResumptionThatIsOnItsWay…` is expected to fail.

**The tester of the fix.** `bug_ANSWER_15_a_stop_*` fails on the program from before the fix. The fix causes the opposite mistake, which is open. Terms of 1% awaited approval at one copy, and terms of 9% were entered two seconds later at the other. Once the first were approved and committed, the later ones ended as `withdrawn`, so the line kept 1%. At one copy the later terms commit. The answer is true, and the clerk can try again, but the last terms entered did not decide.
`OpenRequests::on_committed_elsewhere` dates the other copy's request by its seal, which is far too late for one that has waited. A repair needs the time of entry in the transaction, which is a change of format and was not tried. `bug_ANSWER_15_terms_*` is expected to fail. The model's `is_overruled` became weaker in the same way, since it accepts any stop of another copy that commits while the resumption is open.
