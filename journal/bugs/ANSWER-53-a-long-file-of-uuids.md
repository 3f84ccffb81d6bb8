# ANSWER-53: a file of 200,000 draws had not ended after 160 s

**Fixed in part.** The cause is traced, and half of it is gone.

**How it showed.** A script uploads 200,000 draws whose references are UUIDs, with proofs of 5 ms. It ended within 160 s under 0.5, and not under 0.6.

**What we measured.** All runs were on a machine with a load of 80 to 120 on 32 cores, so only runs that were made side by side compare. Each figure is from one run.

| Side by side | Rows answered after about a minute |
| --- | --- |
| References in one series | 200,000 |
| UUIDs | 57,500 |
| UUIDs, with the file's progress polled all the time | 51,800 |

**A wrong guess.** Each poll of the progress took up to 26 s, so we first blamed the polls for taking turns from the rows. The table shows that they cost a tenth.

**Cause.** Only a few hundred requests were ever pending, so the judge, the planner and the outbox were waiting for rows. The disk thread was the busiest, in SQLite. A random reference dirties a page of its own in the table of answers. It did so again in the table of references' patterns, where each UUID had a pattern of its own. Each such page is encrypted and written, and the cache holds 512 of them. A file's next rows wait while the store is full.

**Fix.** All random codes of one shape [share a pattern](../one-test-of-likeness.md), so that table costs them nothing.

| Side by side, UUIDs and polls | The upload's answer | Rows answered after about a minute |
| --- | --- | --- |
| 0.6 | 37.8 s | 45,600 |
| With a pattern for each UUID | 39.3 s | 44,200 |
| With one pattern | 13.2 s | 79,800 |

**What is left.** The table of answers is still written in the order of the references, which for UUIDs is no order. The script has not been seen to pass, since no quiet machine was at hand. Nor did we build 0.5, so we do not know which change of 0.6 made each page dearer.

**A larger cache.** A lone wallet now keeps up to 8,192 pages. These ran side by side, once each, on a machine with a load of about 40.

| Seconds | 512 pages | 8,192 pages | 8,192 pages, references in one series |
| --- | --- | --- | --- |
| 60,000 rows, to within 5 s | 30 | 23 | 12 |
| The whole script | Over 170 | 152, and it passed | |

So random references still take twice as long. The disk's threads used little CPU. We infer that the loop waits for checkpoints, since nearly every batch now fills the log's 500 pages.

**What it writes.** For 100,000 rows the wallet wrote 1,234 MB with UUIDs and 271 MB with one series, and took 59 and 31 s. That was one run each, on a machine with a load of 140. So each random reference costs about two and a half pages more, since its page is written to the log and then to the store's file.
A longer log would save at most the second. The cure is to keep new answers in the order of their seals, and to merge them into the table in large batches. That changes what a look-up and the check for repeats must read, and was not built. With proofs of a second, a wallet with eight cores answers 512 rows a second, which is a third of the slower rate.

**Tests.** `SpellingsTest.RandomCodesShareAPattern…`. `Wallet.SavesATransactionsAnswersInFewPages…` is expected to fail.
