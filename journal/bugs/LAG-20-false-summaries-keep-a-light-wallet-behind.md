# LAG-20: the relays' nearest validator can keep a light wallet from catching up

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** A light wallet had missed 24 seals, most of which its two relays no longer held. A proxy before one of three validators gave summaries whose cover begins one seal too early, with a base to match. The others were 80 ms further. After 60 s the wallet was still `catching_up`. The relays had asked the liar 1,479 times, and the others never. With true summaries it caught up.

**Cause.** This is [LAG-16](LAG-16-the-nearest-validator-keeps-a-bank-behind.md) again, whose fix covers only detail files. `OldSeals::on_reply` notices the gap, and so does not keep the summary, but passes it on and doubts nobody. The wallet refuses it and asks again, and each relay chooses the nearest validator again. The wallet does not turn to the full feed, since the validators say that they serve those seals.

**Fix.** `relay/givers` replaces the doubt of one validator's detail files. A relay remembers who gave each old range, of any kind. When a seal is wanted again within a minute, its giver is asked last, for every range, until all validators have had their turn.
So the relay need not know why a wallet refused a file, and several near liars cannot take turns. It also moves on when a second operator contradicts the giver.

**Cost.** Two wallets that read the same old seals look like one that asks again, so the relay then fetches from distant validators too.

**Test.** `bug_LAG_20_*` has real processes. `RelayCoreTest.ARangeThatIsWantedAgainAndAgainComesFromEveryValidatorInTurn` failed first.

**The tester of the fix** only read it, and found nothing. The staged test only lost its mark.
