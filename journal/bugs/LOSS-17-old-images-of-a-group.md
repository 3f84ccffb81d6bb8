# LOSS-17: old images of a group's members passed for whole

**Found by** the tester of the known bugs.

**How it showed.** Member 0 was put back from before `form`, said `ready`, and denied a request that the group held. Also, with one member down and the other two put back, a request that was answered 202 was gone, and the group said `ready`.

**Cause.** Only the disk said that the wallet was a member. In the second case, no surviving disk ever held the request.

**Fix.** Forming sends a mark, so the earlier image finds that it is restored. A command whose login lists other members probes `/groupz`, and calls a wallet that is in no group only if no member answers.

**The second case is open.** Take two histories. In both, member 2 stops, and images of 0 and 1 are taken. In one, the group then holds a request for approval, and the images are put back. In the other, nothing happens.
All three disks and the ledger are then the same in both, so no rule can tell them apart. The manual's step is `reset-admin --restored`, which now takes effect before the group serves.

**Tried.** Two ways round the second case were dropped on paper. A mark for every request that is answered 202 would make such answers wait for the ledger, and they exist for when it is out of reach.
Counting every start of all three as a restore would end every token after each upgrade or power cut.

**Cost.** One transaction when a group is formed. After `go-alone`, a command with an old login file first tries the two dead members, for up to a second.

**Tests.** `test_an_image_from_before_the_forming_does_not_pass_for_the_group` failed before. `test_two_old_disks_do_not_pass_for_a_whole_group` is expected to fail.
