# LAG-26: a cut from a bank's copy of 0.5 can pass for a watermark

**Fixed in 0.7, as the last section says. Found by** a test of [the watermarks](../floods-and-watermarks.md), and recorded by the tester of that fix.

**How it shows.** A bank runs one copy of its wallet on 0.6 and another on 0.5. The light wallet believes that bank's watermarks, since it has seen five in a row. If the old copy's cut then bears a low code by chance, a draw can commit on the room that it cuts, until its row is read.
By arithmetic, that is about one in 300 cuts of a whole line of 1,000,000.00. It was not seen on real processes, where only 16 of 518 such cuts were still unread at the draw.

**Why the watermarks stay.** On 0.5 a light wallet missed every unread cut, and without watermarks [any lender can silence its borrower](LAG-17-a-flood-silences-a-light-wallet.md). This needs a bank that ignores a step of the upgrade, a backlog of mail, and bad luck. The bank's own wallet still returns a payment that is beyond the line.

**Why it is open.** A copy of 0.5 picks any of the 65,536 counters, so it can make every hint that a newer copy can. No rule that reads only hints tells them apart.

| Option | Why not |
| --- | --- |
| Stop believing a bank once one of its rows has no watermark | It misses the old copy's first cut just as often. A false hit has no watermark either, and would delay draws |
| Fewer codes, or more bits | That only lowers the chance, and 16 bits are all there are |
| A format that copies of 0.5 cannot write | This would end it, but needs a switch of the ledger's format |

**Test.** `LightFlood.OfWatermarksHidesNoCutThatBearsOneByChance` is expected to fail.

## The fix in 0.7

In [format 4](../format-4.md) the relation writes the watermark. The low 12 bits of the hint's own part are the code of the most that the row's messages cut, under the pair's mask. No wallet, old or altered, can prove a row with another. So a light wallet believes a bank's first row, and needs no run of five.

The plan was only to keep copies of 0.5 out by the switch, and to believe every watermark after it. We did not stop there, for two reasons. A wallet that finds no counter for its watermark takes a random one, which may pass for a lower watermark. And the test ledger's own rows would have passed for watermarked once in 128, so tests would have failed now and then.
Writing the bits also saves the search, which tried about 4,096 counters for each transaction. Two hints of a bank clash as rarely as before, since the mask is as random as the bits that it replaces.

Format 3 keeps the run of five. The fault needs a copy of 0.5 there, and 0.7 does not run beside that. A row is judged by the format of its own seal, so an unread row from before the switch is not believed because of it.

**Tests.** `LightFlood.OfWatermarksHidesNoCutThatBearsOneByChance` lost its mark, and failed on 0.6. `ABanksFirstRowAfterAStartDelaysNoDraw` and `LightFloodInFormat3.AnUnreadCutFromBeforeTheSwitchIsNotTakenForAWatermarkedOne` are new. The tests of rows with no watermark now run on format 3, since format 4 cannot hold such a row.

**What it showed.** `LightWallet.InAFloodOnlyActsThatConcernItHoldProofsBack` had a draw wait behind two grants. In format 4 that draw went ahead at once, and an act then failed its proof. A proof that has failed waits for all the mail before its verdict, so the answer took 17 s in place of under 4. Release 0.6 does the same once it believes a bank. That is a part of LAG-3, which stays open. The test now holds its draw with two large cuts.
