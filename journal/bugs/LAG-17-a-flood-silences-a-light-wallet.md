# LAG-17: a lender's flood silences its borrower's light wallet

**Fixed in part. Found by** the tester of the fixes of light wallets. The fix of [LAG-2](LAG-2-a-light-wallet-drew-on-a-cut-limit.md) caused it, and release 0.5 does not have it.

**How it showed.** Three light wallets made covered draws for 30 s, and a bank sent 50 small grants to the first. A proxy with no keys counted the transactions on each link by their size.

| Case | Flooded wallet | The other two |
| --- | --- | --- |
| 0.5, a draw every 2 s | 15 | 15 and 17 |
| With the fix of LAG-2, with no flood | 16 | 16 and 15 |
| With the fix of LAG-2 | **1** | 15 and 17 |
| 0.5, a draw every 10 s | 3 | 4 and 3 |
| With the fix of LAG-2, a draw every 10 s | **0** | 3 and 3 |

So one flood picks out a busy borrower's link. In 0.5 it gave only a hint about a request that lacked funds or needed change, though pairs and pledges already waited.
A relay knows its callers' names anyway. The gain is to a lender that watches links, and to a relay that matches a bank's burst with a wallet's silence. We did not try the second.

**Cause.** A hint did not say whether its row is a cut, so every request waited for all known rows.

**Fix.** A bank [watermarks its hints, and an empty transaction stands in](../floods-and-watermarks.md) for a request that still waits. That file has the costs, and why no cure is complete.

**What is left.** Where requests must wait, a program that awaits each answer still falls silent, and extra transactions follow the flood. The watermarks also brought [LAG-26](LAG-26-an-old-copys-cut-passes-for-a-watermark.md).

**Tests.** `bug_LAG_17_*` was expected to fail, and now passes. `LightFlood.WithoutWatermarksSilencesNoProgramThatAwaitsEachAnswer` is expected to fail.

**The tester of the fix** ran real processes. In 19 rounds a draw was one cent beyond what a cut had left, and it was refused each time. Twelve rounds had a bank on 0.6 and seven a bank on 0.5. The wallet was killed before five of the draws, and most had up to a few dozen rows of mail before them.
Two runs of about 300 requests each had floods, two light copies, and seven kills of a wallet or the relay. A third had a recovery that lost draws which were 78 rows ahead of the head. Each ended with the same books as a full wallet that was restored from the seed, and could spend all its room and cash.
A reading of the watermark and the stand-in found nothing that the page on privacy does not state. No link was measured again.

| Changed test | Verdict |
| --- | --- |
| `LightMail.ADrawThatWaitsMakesNoCall`, removed | Stand-ins contradict it for a long wait. For a short wait only transactions were still counted, so `LightFlood.OfAFewRowsAddsNoCallWhileADrawWaits` now counts every call |
| `LightAttack.AFloodAndWithheldFetches*` | It checks the root of the last transaction in place of the first, so it is as strict about the request's. It does not check the root of a stand-in |
| `Wallet.WithSharingOffEachRequestIsATransaction` | As strict. It leaves out idle merges, and now also forbids a second proof |
| `LightMail.ARestartFetchesNoneOfItsOwnRows*`, whose 100 grants come in two halves | As strict about restarts, with the same assertions. All at once the roots go stale, which `bug_LAG_2_a_draw_that_is_proved_again_heeds_a_cut` covers |
