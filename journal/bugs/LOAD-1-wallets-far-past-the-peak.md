# LOAD-1: wallets fell behind at fifteen times the peak

**Found by** [a run on 60 machines](../own-feeds-on-sixty-machines.md#what-did-not-give-a-figure), before release 0.3.

**How it showed.** 100 parties offered 30,000 transactions a second, and the run had not ended after 75 s, in which the ledger took 666,000 records. Seven wallets shared a driver of 4 cores, and kept 3.2 of them busy.

**Cause.** It was not traced, and the run was not repeated. The wallets were the limit, since the validators had room.

**Why it has no test.** The run shows slowness, and its record has no wrong or lost answer. It did not end, so it does not show that every request was answered either.
The wallet promises an answer to each saved request, with no bound on the wait at such a load. What ran short was CPU time, which virtual time does not count, so a test would have to time real work.
`Gate.TheLineStaysShortHoweverManyRowsWait` and `Planner.AColleagueGoesAheadOfAFlood` cover a long backlog in the planner alone. The README says that the target of 20,000 transactions a second is missed.
