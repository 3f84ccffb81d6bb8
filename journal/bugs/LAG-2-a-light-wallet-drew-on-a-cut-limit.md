# LAG-2: a light wallet drew on a limit that had been cut

**Fixed. Found by** the tester of light wallets, on release 0.5.

**How it showed.** A bank sent 110 rows, and then cut the whole limit. A draw that was entered 20 s after the cut's answer committed.

**Cause.** A covered draw was judged on the head's books, while the cut was among the rows that waited to be fetched.

**Fix.** Every request [waits for the mail that came before it](../what-a-request-waits-for.md).

**Cost.** A covered draw waits up to three quarters of a second for each row that is unread at its entry. A lender can use that to delay its borrower, and with a relay's help to learn which wallet is the borrower's.

**Tests.** `bug_LAG_2_*` failed before the fix. `LightMail.ADrawHeedsACutThatIsStillUnread` tells the same story on virtual time.

Three tests required a covered draw to go ahead of unread mail, which is this bug. They now check the same things of a draw that has waited for the rows before it, with later rows unread:
`LightAttack.AFloodAndWithheldFetchesChangeNoRootsAgeNoSlotAndNoRequest`, `LightWallet.InAFloodOnlyActsThatConcernItHoldProofsBack` and `LightWallet.InAFloodACoveredRequestWaitsForNoLaterRowAndARefusalStillComes`.
`Readiness.AFloodedLightWalletNamesTheBankOnlyToItsClerks` now lets its draw wait too.
