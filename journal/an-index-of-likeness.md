# An index of likeness, in place of patterns (TURN-1, TURN-2)

## The problem

[Release 0.7](one-test-of-likeness.md) found like references by patterns, to spare the main path any writes. A bare number may be a part of any pattern, so the work grew with the history. Its bounds [hid lookalikes](bugs/TURN-1-an-invoice-is-financed-twice.md), and were still [too slow for a host](bugs/TURN-2-the-test-of-likeness-stalls-a-host.md).

## Options

| Option | Outcome |
| --- | --- |
| Keep the patterns, and answer `lookalike` when the budget ends | Not built. Every bare number in a large wallet would be asked about, after the same 80 ms |
| A filter in memory | Not built. It needs a reading of the history at each start, and a host opens wallets often |
| An ordered index by operation, form, amount and counterparty | Chosen |

The amount and counterparty are in the key, since thousands of references may share a part such as `2027` or `0001`. A hit is then nearly always a true lookalike, so a bound on hits can answer `lookalike` honestly. A contract with a `may_be_one` of its own has one group for all amounts.

An old store is indexed in slices, with a saved cursor. Doing it in the upgrade's one batch would hold all its rows in memory.

## What it costs

`INV-100417` has two rows and two reads, and a UUID one of each. A bank's answers have none. One exporter's wallet took 40,000 draws in calls of 1,000, on a busy machine. The two programs ran side by side, three times. The new one also had this round's other fixes.

| References | Release | The wallet's CPU for each, in µs | Bytes that it wrote for each | Seconds |
| --- | --- | --- | --- | --- |
| A series | 0.7 | 182, 179, 191 | 2,265, 2,175, 1,914 | 21.0, 14.8, 9.1 |
| A series | New | 197, 191, 203 | 2,859, 2,821, 2,542 | 17.6, 15.9, 9.0 |
| UUIDs | 0.7 | 286, 280, 305 | 10,222, 9,369, 8,343 | 24.0, 19.6, 13.1 |
| UUIDs | New | 340, 321, 344 | 19,891, 18,999, 18,305 | 32.1, 22.8, 19.2 |

So a series costs 7% more CPU, and random references 15% more and twice the writes, since they now scatter in two tables. That makes [ANSWER-53](bugs/ANSWER-53-a-long-file-of-uuids.md) worse. Larger stores were not timed.

A store in which 0.7 had made 20,000 draws, each with a prefix of its own, took 0.8 s to start for the first time, against 0.2 s. It grew from 12 to 13 MB. All of 1,000 bare numbers then got `lookalike`, of which 0.7 found 208.

**A wrong measurement.** The first runs showed no cost at all. On a test ledger `pledger` hands over to the `pledger-lab` beside it, and that was 0.7's both times.
