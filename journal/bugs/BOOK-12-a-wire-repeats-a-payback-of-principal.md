# BOOK-12: a wire is taken for the repeat of a payback of principal

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A clerk entered 4,000.00 as principal, and it awaited approval. The same reference with `wired` got 202, and later 200 `committed`, and a `pay-wired` row was `committed` too. The loan's fee and interest of 200.00 were not paid. Other details are to get 409 `conflict`, as they do if the wire comes first.

**Cause.** `may_be_completed_as` in `wire.cpp` turns any payback that holds the reference into a wire before it compares, even one that is still open and so is known to be none.

**Fix.** A wire that has been split always has a charge, a value date or the sign that it passes over credits. A payback with none of those is no wire, so the wire gets `conflict`. Under a respelt reference it is still a lookalike.

**The second fix.** A payback of principal with a value date is byte for byte a wire that paid no charge. So the wallet now keeps which paybacks were entered as principal (`StatedPrincipal`), and a wire under such a reference gets `conflict`.
The serial of its transaction has a bit for each, which tells the other copies and a wallet from the seed. The borrower's box is unchanged. It costs a row for each payback with no charge.

**Not chosen.** A mark in the details would hide the named loan from a borrower on 0.5. A mark at entry would not match the approval of a payback that 0.5 had saved.

**What no wallet can know.** Release 0.5 kept no sign of how a dated payback was entered, so a wire still repeats one of those.

**The third fix.** A payback that fails has no bit, so at another copy a wire got its refusal in place of `conflict`. But the ledger has a wire that failed as a whole sum. So another copy's failed payback of principal alone now counts as stated.
That is wrong for a dated wire with no charge that was split before it failed, by release 0.5 or before a recovery. Its repeat at another copy gets `conflict` in place of its refusal. Neither books anything, and it can be tried again.

**Left in 0.6.** The check was made at entry, so a wire that was already waiting at another copy, or in a file, took the payback's answer.
A cure would put the serial's bit into the wallet's own form of the payback, where the comparison of repeats can see it. History, disclosures and the check after a recovery all read that form, so it was not tried.

**The last fix, in 0.7.** A dated payback of principal now says so itself. From its entry it states that it passes over newer loans, which it does anyway and which no wire states. So the plain comparison of two requests tells them apart, whether the payback is open, committed or refused, at every copy and in every file.
That is the mark which was not chosen above, and only 0.5 stood in its way. It costs such a payback two bytes, unless it names a loan. The triage proposed asking `StatedPrincipal` wherever requests are compared, which would have put the store behind a dozen pure functions.
The serial's bit stays for the paybacks of 0.6. A wallet that reads such a bit gives the same mark to its own *answer* for that payback, and leaves the history as the ledger has it. So a wire that was already waiting gets `conflict` too. Only a receipt took its content from the answer, and it now takes it from the transaction.
`WiresBesideAnOldCopy.*` enters a payback as 0.6 does, and has lost its mark.
`WiresAtTwoCopies.NorIsOneThatWasAlreadyWaiting…` lost its mark, and `AWaitingOneGetsAConflict…` adds a single wire and a refused payback.

**Tests.** `bug_BOOK_12_*`, `Wires.OneIsNoRepeatOfAPaybackOfPrincipal`, which lost its mark, and `WiresAtTwoCopies.*`.

**The tester of the fix** repeated wires and tried them again at two copies and across the upgrade, and found nothing new. The staged test lost only its mark.

**The tester of the second fix** found two faults on the real programs, which the code before it did not have. Both are repaired.

- An undated payback that [is given a value date](BOOK-15-a-payback-overtakes-a-credit.md) was noted only at its seal. From its receipt until then, a wire under its reference got `committed` and booked nothing. It is now noted when its transaction is drafted (`WiresAfterACredit.OneIsNoRepeatOf…`).
- The note of a payback outlived it, if another copy's wire with a charge took the reference. That wire's true repeat then got `conflict` at this copy for good. A note now counts only if the request that holds the reference is principal alone (`WiresAtTwoCopies.OneThatTookTheReference…`).

**The tester of the repair** sent a wire under the reference of an undated payback that had been steered: at once, after a kill of the wallet, and at a copy from the seed. Each got `conflict`, and each true repeat got `committed`. So did the true repeat of another copy's wire.

**The tester of the third fix** repeated a refused wire and a refused payback of principal at a copy from the seed. Each got its refusal, and a wire under the second got `conflict`.
