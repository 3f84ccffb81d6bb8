# LAG-18: a wallet keeps asking the near validators whose disks are full

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** Nobody lied. Three of seven validators were next to the relay, and below `disk_reserve_mib`. The other four were 80 ms further, and the wallet was 100 ms from the relay. The status said that the cluster can commit and that three more may fail. With a draw every 1.5 s, none committed for 47 s, which was until the draws had stopped. In a second run the longest wait was 22 s. With those three validators stopped, no draw took over 0.3 s. A wallet 10 ms from the relay was not held up, nor was one with two such validators of five. With seven of fifteen, a wallet 20 ms from the relay waited 20 s.

**Cause.** A validator with a full disk answers Confirms, so `ValidatorPicker::choose` goes on ranking it as quick. After `busy` it is avoided for only 300 ms. `RetryTimes::busy_delay` allows two retries at once and then pauses for the call's age, by which time the first of the three is chosen again. Each new request's Confirm keeps them in the wallet's memory. Only `unavailable` makes the time of avoidance grow.

**Fix.** One rule replaces the growing pause after `unavailable`. A call remembers the validators that gave it no final answer, whatever the error, and goes back to none until all have had their turn.
After three such tries, being quick no longer counts, since a whole site may be at fault. A validator that did not take a record which another then took is not ranked as quick for ten seconds, however it answers Confirms.
If every validator had failed the call, nobody is blamed, or an outage would leave all records to the first one back. The pauses between tries are unchanged, so overload gets no more copies.

Letting the pause grow after `busy` too was not chosen. Under overload it would drive a wallet to whichever validator answered first.

The status was true of the validators, since the four with room were a majority that could commit, and those below their reserve still vote. It is now true for wallets too, and the script was also run with three of the four stopped.

**Cost.** While a near site is full, about one record in ten seconds pays for a few refusals. In an election a call also tries validators that had failed before.

**Test.** `bug_LAG_18_*` has real processes. `ClientTest.NearValidatorsThatOnlyConfirmHoldNoRecordLong`, `.OneThatKeepsRefusingGivesWayToThoseThatFailedOnce` and `.AnOutageDoesNotLeaveAllRecordsToTheFirstValidatorBack` failed first.

**The tester of the fix** ran five honest validators under kills, pauses, cuts, stray 429s and 503s, and feeds up to 20 s late. All of 2,603 requests were answered. Sustained overload was not tried.
`OneThatKeepsRefusingGivesWayToThoseThatFailedOnce` is stricter within one call, since every validator must have a turn in each three tries. It no longer checks a choice across calls, which `NearValidatorsThatOnlyConfirmHoldNoRecordLong` does for `busy`.
