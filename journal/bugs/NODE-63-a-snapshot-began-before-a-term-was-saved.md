# NODE-63: a snapshot that began while a term was being saved cost a validator its standing

**Fixed.** It is what was left of [CORE-1](CORE-1-a-snapshot-cost-the-standing.md). **Found by** the core trial.

**How it showed.** One of seven was cut off while the lead changed. It returned and took a snapshot, and three others died meanwhile. The four that were left had never restarted, but the laggard was *recovering*, and nothing committed.
That happened in 1 run of 2 on a plain disk, and in 3 of 3 with 2 to 10 ms added to each sync. No data was lost.

**Cause.** The new leader's first `Append` both raised the laggard's term and made it ask for seals. A peer's offer of a snapshot came before that term was synced, and a core that ends then leaves no `order::Continuity`.

**Fix.** A trusted replica passes over the offer while it saves a term, as `Ordering::start_again` already did with a missed update. Its request lapses, and the next brings another offer.
To the rest of the validator this is a lost message, so no rule of standing has changed.
It does not wait for a log whose writes fail, since the fetch removes old seals and may be what makes room. Nor does a core wait that is still silent, since that one writes nothing.

**Not chosen.** The continuity could carry a term that is not yet synced. But what the next core reads back after a failed sync need not be on the disk.

**The same mistake elsewhere.** Making the state again ends a replica in the same way. But that replica lacks its oldest seals, so it hears no leader until it is stranded, and it has no request that a new term sets off. It is left as it was.

**What stays.** A validator still rejoins if its log cannot take the term. It also does if a later term reaches it between the task that takes the offer and the task that ends the replica.

**Cost.** Such a snapshot begins one lapse of a request later, which is usually half a second.

**Tests.** `ATrustedLaggard.KeepsItsStandingThoughASnapshotIsOfferedWhileItSavesATerm` failed before the fix. `DoesNotWaitForATermThatItsDiskCannotTake` guards the other side.
