# Watermarks and stand-ins hide a flood

## The problem

A light wallet must not draw on a limit that was cut ([LAG-2](bugs/LAG-2-a-light-wallet-drew-on-a-cut-limit.md)), so its requests waited for their mail. A lender's flood then silenced its link ([LAG-17](bugs/LAG-17-a-flood-silences-a-light-wallet.md)).

## Why no cure is complete

Let a lender cut its whole line, and grant it again in 50 rows. The borrower's limit is as it was, so this costs the lender nothing. A draw now needs the notes in those rows, and a true refusal needs to know what they hold.
So whatever hints say, the answer comes only after the rows have been fetched. Fetching faster [shows the flood](how-fast-slots-go.md). Two things follow.

- A program that awaits each answer enters nothing for that long. The wallet cannot know when it would have entered the next request.
- The transaction that answers must come after the flood. If the link is also to show one at the usual time, there are two where a wallet without mail sends one.

Only transactions at a steady rate, sent by every light wallet for ever, would hide both. One every 10 s from 30,000 wallets is 3,000 a second, which is more than the ledger's peak (arithmetic).

## What was built

| Part | What it gains by itself | Tests of `LightFlood` and `LightMail` that fail without it |
| --- | --- | --- |
| A bank *watermarks* each hint with the most that the row cuts. A draw or repayment goes ahead if all open requests are covered after that | A flood of grants or small cuts from an unaltered wallet delays no draw. Nor does any flood, if other banks' room covers it | `OfGrantsDelaysNoDraw*`, `OfSmallCutsDelaysNoDraw` |
| The planner spends change that only the tip has | Those draws do not run out of notes | The same two, and `ARequestThatNeedsChangeWaitsForNoLaterRow` |
| An empty transaction *stands in* for requests that wait long | It hides the silence from any lender, for pairs, pledges and refusals too | `ChangesNoCallWhilePairsWait`, `WithoutWatermarksChangesNoCallWhileDrawsWait`, `OfOneRowThatARelayWithholds*` |

Watermarks alone would not stop a lender that stays on 0.5. Stand-ins alone would leave every program that awaits its answers exposed to an honest bank's burst.

### The watermark needs no new format

Nobody searches for the own part of a bank's hint, and the relation lets the bank choose among 65,536. It looks for one whose low 12 bits, under a mask from the pair's key, are one of 32 codes. That takes about 1,000 blocks of AES.
To anyone else the part is as random as before, and a wallet of 0.5 reads the row as ever.

A row of 0.5 bears a code by chance once in 128. So a wallet believes a bank only from a run of five, which chance gives once in 2^35. If one bank runs copies of both releases, under one in 128 of the old copy's cuts can pass for a smaller one, as one did in 20 rounds of a test.
The changelog already has all copies upgraded together. A bank that lies in a watermark only lets its own cut be missed.

| Not built | Why |
| --- | --- |
| A row without a watermark is harmless | A bank on 0.5 would have LAG-2 again |
| The newest cut states a running sum | The wallet must still fetch that row, and two copies of a bank's wallet would have to agree on the sum. Bounds for each row add up with no state |
| Reserving some of the pair's eight counters for cuts | A wallet of 0.5 uses all eight at random, and they could not give a size |
| Holding the real transaction until the next entry, so that none is added | It delays an answer without bound, and one transaction pays only one bank |

## A wrong guess

At first all change went ahead of the head. A queue of 2,000 draws that had been entered before a flood then committed 1,872 more after a cut that was behind that flood, where waiting for change had stopped it at 576.
So room now stays behind a row that may cut what open requests need. A stop or terms is watermarked as one cent, which holds back a queue of payments and no draw.

A stand-in first went whenever many rows were waiting. Its Confirm then put later rows into the batch of a request that was behind only two. Now only the rows at the entry count.
That Confirm also comes half a second after the entry, so in 3 rounds of 20 a batch had begun without its rows, and a pair waited for the next. A batch may now grow in its first second.

## What it costs

A bank works out a key and the counter for each row to an exporter. A long wait costs the ledger as many transactions again as its requests would have taken. A recovery restarts a wallet that has transactions ahead of its head.
