# LOSS-17: old images of a group's members passed for whole

**What is left is [a stated limit](../declared-succession.md#the-limit-that-stays).** The expected failure named below has become a test of what is promised.

**Found by** the trial of the known bugs.

**How it showed.** Member 0 was put back from before `form`, said `ready`, and denied a request that the group held. Also, with one member down and the other two put back, a request that was answered 202 was gone, and the group said `ready`.

**Cause.** Only the disk said that the wallet was a member. In the second case the request awaited approval, so it left no trace on the ledger, and no surviving disk ever held it.

**Fix.** Forming sends a mark, so the earlier image finds that it is restored. A command whose login lists other members probes `/groupz`, and calls a wallet that is in no group only if no member answers.
While a member is away, the leader also sends a mark for the requests that await approval. Two old images then find that they are restored. The request is still lost, but no longer in silence.

We first wrote that the second case has no cure, since the disks and the ledger are the same whether or not the request was entered. They were the same only because the wallet chose to send nothing.
We had dropped the mark because the answer would have to wait for it, and it need not.

**What stays open.** Both disks may be lost before the mark commits. That is about a proof and a seal, as for any pending request, or the length of an outage of the ledger. In both of these histories member 2 is down, the ledger is out of reach, and images of 0 and 1 are taken:

1. A request is answered 202. The two machines fail, and their images are put back.
2. No request comes. The two machines lose power.

The three disks and the ledger are then the same, so the group starts alike in both. That leaves two cautious choices:

| Choice | Breaks |
| --- | --- |
| Count both as a restore | That a request or a file needs no further call: a power cut would end every token, and stop each file until an operator came |
| Rule out the first, by answering only once three disks or the ledger have the request | That a group serves without any one member. It would take nothing in an outage, where a wallet on one machine does. And images of all three disks, like that of a lone machine, would still pass |

Waiting for the mark only while the ledger is in reach would close the short gap, but not the outage, so the answer does not wait. The manual's step is `reset-admin --restored`, which takes effect before the group serves.

**Cost.** One transaction when a group is formed. While a member is away, at most one more for each request that awaits approval, and one for each new leader that finds any. A relay sees those as it sees any request.
After `go-alone`, a command with an old login file first tries the two dead members, for up to a second.

**Tests.** `test_an_image_from_before_the_forming_does_not_pass_for_the_group` and `test_two_old_disks_do_not_pass_for_a_whole_group` failed before. `test_two_old_disks_are_noticed_before_the_mark_has_committed` is expected to fail.
The trial's script passes, since it leaves a second for the mark, and its proofs take 10 ms.
