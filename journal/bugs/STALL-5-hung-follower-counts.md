# STALL-5: a follower whose disk hung counted towards the margin

**Found by** the trial of the validators' core. The review of root causes showed it in a wallet group, and the trial of the operator's tools found the case of full disks.

**How it showed.** Status said that one more validator might fail, so the runbook's rolling restart stopped a sound one, and with it the cluster. With every disk below its reserve,
status said "can commit" while every call got `busy`.

**Cause.** The margin counted whoever answered heartbeats. "Can commit" meant only that a leader was serving.

**Fix.** The leader counts a voter only if it has saved what the log held three seconds ago. Changes of the voters and rounds of coding use the same test. A [stuck](../stuck-nodes.md) validator
shows a problem and is not ready, and neither is one below its reserve. Status says "cannot commit" if the leader's entries do not commit, or if no validator has room.

**What is left.** An idle ledger wrote nothing, so a disk that hung then showed only at the next commit, until [PEER-15](PEER-15-an-idle-hung-disk-counted.md). A validator's `/readyz` used to stay 200 below the reserve, because
release 0.2's relays sent reads by it. Today's relays do not read it.

**Tests.** `StuckDisk.AFollowerThatSavesNothingCountsInNoMargin` and `AFollowerWhoseLogHangsIsNotReadyAndUsesUpTheMargin` failed before. Three new `Survey` tests cover the words of status. All three scripts pass.
