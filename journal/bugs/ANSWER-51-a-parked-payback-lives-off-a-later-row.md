# ANSWER-51: a parked payback lives off a later row

**Found by** the tester of the judge's fixes, with `judge_sim_tiny 902059`. It has been shown with the real limits in the simulator, but not on the real programs.

**How it showed.** A bank had cash of 130.00, one copy and no approvals. One file repeated an open row of an earlier file, paid back 120.00, and then accepted 50.00. Another file paid back 80.00, and then accepted 40.00.
Whichever payback comes first, the files' order refuses the other. Both committed, the larger one last and on the cash of the acceptance below it. No balance was overdrawn, and each answer was true of the ledger.

**The real limits.** They reach it. The shrunk history was played 300 times under them with other pauses, cores and rows, and five of those broke the order.

**Cause.** This is from the order of the commits and from reading `Run::Pass`, and no trial of a fix has confirmed it.
The repeated row is parked until the earlier file gets to it. The payback behind it is admitted only by going, so while it finds no transaction it is parked too, and holds no cash against other lanes. The acceptance below it may pass, since the books cover the payback without it.
The other file's payback then takes that cash. At its own turn the first payback is judged on books that have the acceptance.

**Why it stayed open in 0.6.** No fix has been tried, since any changes which rows may pass. One is to let no row that adds to a balance pass a parked one that takes from it, unless that awaits approval. `may_pass_parked` has such a rule beside another copy, for [ANSWER-7](ANSWER-7-a-held-payment-takes-a-later-rows-cash.md). It needs sweeps for starvation and for needless waits.

**Test.** `Scene.APaybackBehindARepeatedRowDoesNotLiveOff…` is expected to fail. It plays twelve sets of references, and both paybacks commit in two.

**Release 0.7.** No row that adds to a balance passes a parked one that takes from it. The scene passes, and is now held to the whole model.
