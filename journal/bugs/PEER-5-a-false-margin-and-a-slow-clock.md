# PEER-5: a full follower counted in the margin, and a slow clock stopped a majority

**Found by** the tester of the validators' core.

**How it showed.** A follower's disk filled while its log went on in a reused file. The status said that one more validator could fail, and stopping one stopped the ledger. In another run, two of three validators were up and committed nothing, because one had a clock that was 20 minutes slow.

**Cause.** A validator counted as stuck only once 64 MiB of seals waited, though it signs nothing from the first. And a follower takes a date beyond its clock only if a majority of the other voters confirm it, which a bare majority never can.

**Fix.** A validator is stuck once a seal has waited for its sync as long as a log entry may, and it tells its leader so. A follower that refuses a date fetches certified seals, whose dates raise its limit.

**Cost.** A follower reports that it is catching up while it refuses a date.

**The second fix.** If the third validator died before that entry's seal was certified, only the leader vouched for the date. The voters now [sign their clocks](../signed-clocks.md) while the ledger is idle, so the dead one's word outlasts it. `ASlowClock.HoldsUpNothingIfTheMajorityLostAMemberBeforeItsSealWasCertified` failed before, and two more tests lose the leader or the power.

**A limit that never fell.** A follower whose clock had been fast took such dates from a leader until it restarted, and peers' reports of their clocks never expired. The limit now runs on only from dates that it has taken, and a report lasts ten seconds. `AForgedDate.IsRefusedByThoseWhoseClocksWereFastAndHaveBeenSetRight` was seen to fail without that, and `AClockThatIsSetBack` tests the other direction.

**Tests.** `StuckDisk.AFollowerThatCannotSyncOneSealUsesUpTheMargin` and `ASlowClock.LearnsTheDateFromACertifiedSealOnceTheMajorityHasLostAMember`. Both were seen to fail without the fix.

**The tester of the fix** made every sync of seals take 2.5 s at all three validators. The ledger committed as many transactions as 0.5 did, and all were ready afterwards.

**The tester of the fix** of signed clocks ran 15 rounds on three or four real validators. The slow one was paused or down, another died as a draw was ordered, and in some rounds the rest restarted. Each committed within a second, where the code before the fix stalled. A cluster that went from 0.5 to 0.6 one validator at a time kept its leader through an idle minute at each step.
A lying leader was only read, and the changed tests and planted patches are as strict as before. A voter of release 0.5 signs no clock, so the stall remains possible until the upgrade is complete. So it may, by reading, if the voter that dies was fetching a snapshot, since it then reports its clock and does not sign it.
