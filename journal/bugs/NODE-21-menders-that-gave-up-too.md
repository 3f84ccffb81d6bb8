# NODE-21: validators that had given their index up counted as menders, so all gave it up

**Found by** the core trial.

**How it showed.** Reads of the newest index failed at five validators for about a minute, and they were restarted 15 s apart. All five indexes were cut to nothing, and all stayed at seal 1.

**Cause.** An unreadable end of an index passed for a torn write, and was cut off. [DISK-5](DISK-5-long-read-errors-on-an-index.md) allowed that only while half of the voters were heard and not blank.
But one that has cut its index is not blank, and still votes.

**Fix.** An index is never cut or rewritten at a start. Room is made for an entry only after its seal is durable, so an entry that cannot be read still counts, and its seal is merely damaged.
That is how older indexes were treated already. A peer's copy goes into `repair-N`, and the entry is used again once it reads. The reading around bad sectors and DISK-5's rule are deleted.
[NODE-20](NODE-20-unreadable-seals-and-a-laggard.md) has the rest of the mechanism.

**Not chosen.** Rebuilding an index from `seals-N` needs a scan of a format that has no lengths, and gives nothing while the seals are unreadable too.

**Cost.** The seals of a truly bad sector at the end of the newest index become `repair-N` files, where they used to be appended again.

**Tests.** `LongReadErrors.AnIndexThatEachStartsWithoutInTurnIsUsedAgain` fails without the fix. `ArchiveTest.AnIndexThatCannotBeRead*` covers the store.
`ArchiveTest.StillBeginsAtAMendedSealWhenTheOnlyIndexAfterItIsEmptied` now empties the index itself, since a bad sector no longer does.
