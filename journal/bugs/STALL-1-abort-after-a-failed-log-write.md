# STALL-1: a leader aborted when its log worked again

**Found by** the trial of the validators' core, which steered a narrow race with a failing disk.

**How it showed.** More than five seconds after a write of the log had failed, the disk worked again, and the leader stopped with a broken invariant: an
entry's bodies were gone. Nothing was lost.

**Cause.** The core handed out no write while an earlier one was failing. An entry that was proposed just before the failure was reported therefore stayed in
the core, and the host never learnt that it named those bodies. It forgot them as loose.

**Fix.** The core hands out its pending write at every drain, whatever the state of the disk. The host's writer queues it behind the one that it is retrying.

**Cost.** None. The core takes no messages while a write is failing, so the queue does not grow.

**Test.** `StuckDisk.AnEntryIsGivenToTheHostEvenIfAnEarlierWriteHasJustFailed` failed before. The trial's script passed through 46 failures of the disk.
