# LOSS-4: views showed what was not saved

**Found by** the trial of the clerks' service.

**How it showed.** On a full disk a draw got `no_answer`. Asking after it gave `pending`, and after a restart it was gone. Approvals and the audit trail did the same.

**Cause.** Asking after a request skipped its wait for the disk once the store had failed. The lists never waited.

**Fix.** A request with no outcome is shown only once it is durable. The lists of pending and held requests, the clerks, the policy and the audit trail
wait in the same way. While the store has a failure, every view answers 503 `storage`, apart from the session, the backups and a request that has its outcome.

**What failed.** I first refused at once any look at a pending request on a failing disk. An existing test showed that a caller with `wait` should get the answer if
room comes in time. Now only a caller who does not wait is refused at once.

**Cost.** Those five views wait for one sync if anything is unsaved. Clerks cannot read balances while the disk is full.

**Test.** `Readiness.NoViewShowsWhatAFullDiskHasNotSaved` asks both before and after the wallet has noticed the full disk, and failed before the fix.
