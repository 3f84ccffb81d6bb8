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

A relay that starts while all of its readers are behind has seen no demand, and still sends 200 MB/s unless `feed_mbit` is set.

**Tests.** `ReplyPacerTest.ACrowdThatHasFallenBehindGainsOnTheLedgerAndTakesNoMoreOfTheLink` and `RelayCoreTest.BanksThatAreBehindShareOldDetailFilesWhateverRangesTheyAskFor` failed without the fix.
`RelayCoreTest.AFalseOldDetailFileIsNeverServedAgain` guards the check.
