# HOST-60: a recovery stopped a host that was making its mail anew

**Fixed. Found by** the outside check, which killed a host, deleted its `mail.db` and recovered the ledger.

**How it showed.** The host started while the ledger was down, and read the seals that the recovery then left out. It logged that it had stopped reading the ledger, and all its members stayed at `catching_up` until its process was restarted. Nothing was lost.

**The cause.** A host with no mail takes a head only once a quorum has confirmed a position. It asked whether a recovery explained a contradiction by looking at that head. With none, the answer was no, so it stopped, as it does for a fork. That needed the new epoch's seals to come before the host had heeded the recovery.

**The fix.** With no head nothing rests on what was read, so the host reads again. A reading of members' past had the same gap, and now starts again too. No test stages that second case.

**The test** is `Hosting.ARecoveryDoesNotStopAHostThatIsReadingTheLedgerForLostMail`, which failed before the fix.
