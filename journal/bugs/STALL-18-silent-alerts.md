# STALL-18: no alert fired for a group's backups, one misnamed job or full disks

**Found by** using the product as a member would.

**How it showed.** In a real Prometheus, none of the three raised its alert.

**Cause.** The rule for backups left out every member of a group. The rule for jobs needed all three to be missing. The rule for commits took a leader for enough.

**Fix.** A group's leader raises `PledgerBackupOld`. `PledgerUnwatched` also fires for a job of another name that gave pledger's metrics, and for one that has gone within a day. `PledgerCannotCommit` wants a validator with both a leader and room.

**Tried.** One `absent` for each job was dropped, since it would fire for ever at a member that watches only its wallet.

**Tests.** Two new cases and `test_one_job_that_is_misnamed_or_has_gone_is_noticed` in `tests/monitoring/rules_test.py`. They failed before.
