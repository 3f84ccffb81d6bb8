# LAG-29: progress stood still on a slow link

**Fixed.** It cost no time and gave no wrong answer. A clerk only saw a count that did not move.

**How it showed.** `catching_up_page_test` failed once in CI, because a restore ended after about two minutes without ever giving its time left. The test's wallet fetches four seals of 5,000 records at 2 Mbit/s.
In 34 further runs, which all passed, the first estimate came between 21 and 145 s into the test. In the slowest, the count had gone straight to all 20,007 records. Other first estimates were 14 and 43 hours, for a download of two minutes.

**Cause.** The wallet fetches up to four ranges at once, which share the link, and a restore needs two files of each seal. It counted only whole seals in their order, so the count could jump from nothing to everything.
The estimates of many hours probably came from the first seven records, which were all that it had counted in a minute.

**Fix.** Each stream of files says how many bytes it has of the seals beyond the count, whole or not. The count that clerks see adds those, divided by the size of a row. Of two replies to one request, only the longer counts.
Bytes are only an estimate of records, since a genesis or an empty seal has bytes with few records. So they never bring the count to its end, and nothing but the forecast uses them. The wallet's requests are as before.

| Option | Why not |
| --- | --- |
| Show megabytes, and forecast from those | The wallet knows how many records are to come, but not how many bytes |
| Fetch one range at a time on a slow link | The count would still stand for the 30 s that one of these seals takes, and a long link would not be full |

**Tests.** `Rebuilding.ItsProgressMovesWithEveryByteOfALargeSeal` looks at the count ten times for each seal, in virtual time. `catching_up_page_test` has lost its mark, and is again as it was at f3bb7071.
