# ANSWER-10: a returned pair's amount, a first upload, and many notes

**Fixed in part. Found by** the testers of the record, of disks and of the known issues, on release 0.5.

**A returned pair took no other amount.** The API has taken a smaller one since ANSWER-1 was fixed, but the page kept the amount read-only. It can now be changed. The page and the manual say to repay before asking for more.

**After a takeover, a first upload was called a repeat.** The call was noted when it was answered, long after its file was saved, so the next leader had the file and no note. It is now noted in the task that saves the file. The test is `Repeats.AnUploadThatWasCutOffWhileItsRowsWereEnteredIsNoRepeat`.

**A draw over 500 notes takes 55 s on two cores. This stays open,** since the ledger's format allows no fix. The answer is right, and only late.
A transaction spends at most six notes and makes at least one, so 500 notes take 100 proofs. At a second each, two cores need 50 s, and the planner is within 10% of that. A running wallet merges notes while it is idle, so this takes hundreds of grants to a wallet that is off.
Only a relation with more inputs would lower the bound, and that would make every transaction larger. The test in `choice_test.cpp` is expected to fail.

**The tester of the fix.** The fix was read, and no takeover was staged. The forwarder's test only gained an assertion.
