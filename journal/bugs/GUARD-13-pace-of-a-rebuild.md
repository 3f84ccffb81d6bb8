# GUARD-13: the pace of a rebuild showed where a member was busy

**Found by** reading the journal against docs/privacy.md.

**How it showed.** Through a recording proxy, a member with 300,000 entries took 8 to 15 s to fetch a ledger that a quiet member fetched in 2 to 4 s, and it was slowest over its own stretch.

**Cause.** The feed read only 64,000 rows ahead of what was applied, and nothing was applied while 2 MiB was unsaved.

**Fix.** Seals that have been checked and searched wait in a queue, which overflows into an encrypted scratch file. Until a wallet has fetched up to its start, it applies them only in pauses that the clock sets.
The two members now take 2 to 3 s alike. [The design](../fetching-apart-from-applying.md) has the options, the figures, the cost and what still shows.

**Tests.** `RebuildPrivacy.ItsPaceDoesNotDependOnHowMuchTheMemberHasToSave` was an expected failure. The other tests in `src/wallet/sync/rebuild_test.cpp` cover the times of all requests, the pauses,
a full store, and a scratch file that cannot be made, is damaged or is cut short.
