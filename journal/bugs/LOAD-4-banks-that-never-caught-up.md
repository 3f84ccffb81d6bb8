# LOAD-4: banks that fell behind together never caught up

In [the trial of the commit's settings](../ten-times-on-many-machines.md#the-settings-of-the-commit), a machine with 25 banks and their relay lost five of its eight cores for 17 s.
It then took in about 1,500 Mbit/s where its neighbours took 180, and was still doing so three minutes after the traffic had ended. The run never finished. An earlier run that never finished may have had the same cause.

We had no metrics from that relay, so we inferred two causes from those rates and the code, and showed each in a test.

| Cause | Without the fix | With it |
| --- | --- | --- |
| A relay without `feed_mbit` set its rate by the demand for the newest eight seals. Readers that were 2 s behind no longer counted, so the rate fell to its floor of 200 MB/s. Those banks needed 560 to keep up | While 40 seals closed, a crowd that was behind read 12, and then 8 | It reads 46, with a validator's headroom of a tenth. A relay's is a half |
| A relay holds 256 MiB of detail files, which is 13 s at that load. It fetched older ones again for each reader, unless two asked at the same moment | One fetch for each bank | One for all |

**Fix.** Older seals now count as demand, up to the most that the newest have ever needed there. So they never take more of the link than it has already carried.
A relay also keeps the last 256 MiB of old detail files that it has passed on, and checks one against its header before it serves it again.

| Option | Why not |
| --- | --- |
| Count older seals without a bound | The rate would grow until one restore filled the link |
| Hold more of the newest seals | It moves the cliff, and every relay pays the memory always |
| Keep old files unchecked for a few seconds | One lying validator could stall all who are behind |

**On real processes.** A second reader tried this on a busy machine, with a relay whose floor and memory of recent seals were cut to a hundredth, and three validators at 100 transactions a second.
Twenty-five scripted readers fetched scan and detail files, four seals at a time, which needed about 5.4 MB/s. They paused for about 20 s. Each row is one run.

| Relay | They first followed for | Median seals behind, 0; 20; 40 s after the pause | MB/s while behind |
| --- | --- | --- | --- |
| Without the fix | 20 s | 73; 89; 107 | 4.2 |
| Only keeping old files | 20 s | 73; 87; 103 | 4.4 |
| Only counting older seals | 20 s | 74; 28; 0 | 8.6 |
| With both | 20 s | 73; 29; 0 | 8.5 |
| With both | 20 s | 74; 26; 0 | 8.8 |
| With both | 8 s, and most had already slipped | **102; 123; 157** | Not recorded |
| With both | No time | **65; 36; 35** | 6.8 |
| With both, and `feed_mbit = 80` | No time | 64; 1; 1 | 10 |

At this scale the rule for large replies gives more than the floor. The relay's link to the validators was free, so these runs cannot show what keeping old files gains.
Stopping the benchmark's driver showed nothing, since that stops the traffic too.

**What was left.** The bound was the past demand for the newest seals, so readers that fell behind while the load was rising never caught up. [LAG-5](LAG-5-a-crowd-behind-never-caught-up.md) has that fix.

**Tests.** `ReplyPacerTest.ACrowdThatHasFallenBehindGainsOnTheLedgerAndTakesNoMoreOfTheLink` and `RelayCoreTest.BanksThatAreBehindShareOldDetailFilesWhateverRangesTheyAskFor` failed without the fix.
`RelayCoreTest.AFalseOldDetailFileIsNeverServedAgain` guards the check.
