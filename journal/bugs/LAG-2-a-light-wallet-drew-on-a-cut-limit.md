# LAG-2: a light wallet drew on a limit that had been cut

**Fixed. Found by** the tester of light wallets, on release 0.5.

**How it showed.** A bank sent 110 rows, and then cut the whole limit. A draw that was entered 20 s after the cut's answer committed.

**Cause.** A covered draw was judged on the head's books, while the cut was among the rows that waited to be fetched.

**Fix.** Every request [waits for the mail that came before it](../what-a-request-waits-for.md), unless [watermarks show](../floods-and-watermarks.md) that it is covered anyway.

**Cost.** A request that waits does so for up to three quarters of a second for each row that is unread at its entry. A lender can use that to delay its borrower, and with a relay's help to learn which wallet is the borrower's.

**Tests.** `bug_LAG_2_*` failed before the fix. `LightMail.ADrawHeedsACutThatIsStillUnread` tells the same story on virtual time.

Three tests required a covered draw to go ahead of unread mail, which is this bug. They now check the same things of a draw that has waited for the rows before it, with later rows unread:
`LightAttack.AFloodAndWithheldFetchesChangeNoRootsAgeNoSlotAndNoRequest`, `LightWallet.InAFloodOnlyActsThatConcernItHoldProofsBack` and `LightWallet.InAFloodACoveredRequestWaitsForNoLaterRowAndARefusalStillComes`.
`Readiness.AFloodedLightWalletNamesTheBankOnlyToItsClerks` now lets its draw wait too.

**The tester of the fix** found that a draw still committed on a limit that had been cut before its entry, if the wallet's link was down for 70 seals. It did so in four runs of four, while a full wallet and 0.5 refused it. The cause was a shortcut for LAG-3, by which a proof with a stale root was made again ahead of the mail. The shortcut is gone, so such a draw waits for the mail that the wallet missed. `bug_LAG_2_a_draw_that_is_proved_again_heeds_a_cut` failed first. Pairs behind an unread cut were refused whole, also across a crash.
The four changed tests are looser about time, as the fix requires, and otherwise as strict. The page on privacy had become weaker, and that leak is new: it is [LAG-17](LAG-17-a-flood-silences-a-light-wallet.md).

With their longer waits, both tests still see the draw commit if their bug is there. The first does on release 0.5, and with a wallet that ignores what its mail may cut. The second does with the shortcut put back.
