# CORE-6: a snapshot never arrived over a slow link

**Found by** the ledger trial. Only the one-line report survived, so we reproduced it on virtual time, and not on separate processes.

**How it showed.** One portion of the nullifiers was sent 45 times, and the fetch started again.

**Cause.** Each portion was asked for again a second after the last ask, though up to 2 MiB were queued ahead of it. The repair of a damaged seal had the same mistake, at 500 ms.

**Fix.** Both ask again only after silence. For a snapshot, any seal or portion that arrives breaks the silence, since all share the validator's link. Peers also keep new bodies from it meanwhile, as in [CORE-5](CORE-5-catching-up-on-a-narrow-link.md).

**Limit.** A portion of 256 KiB must still arrive within 3 s, which by arithmetic takes 0.7 Mbit/s.

**Cost.** A lost portion is asked for again only when the others have stopped coming.

**Test.** `SlowLink.EachPortionOfASnapshotIsSentOnce` failed before. `ADamagedSealThatIsComingSlowlyIsAskedForOnce` came later, and fails without the change to the repair of seals.
