# What the records admitted

A review of release 0.5's own records numbered the faults that they admit. Row CHECK-5 asked for each suspected loss, wrong answer or hang among them to be tried.
The tester of stalls ran these on one shared machine under a load of 90 to 220. So a run shows whether a backlog drains, and says little of speed. Each is a single run, and "not tried" means just that.

## Item 11: recoveries

| The records said | What became of it |
| --- | --- |
| A recovery can lose confirmed requests, and use a position twice | That stays a stated limit. [EPOCH-2](bugs/EPOCH-2-lost-requests-came-back-as-a-heap.md) and [EPOCH-4](bugs/EPOCH-4-lost-locks-acts-and-declarations.md) changed how losses are listed and asked again |
| A restored store may tell a clerk to wire twice, and a crashed host may commit a refused draw | Fixed as [EPOCH-3](bugs/EPOCH-3-wired-twice-and-refusals-that-committed.md) |
| A wallet on a shorter rival history may stay at `checking` | [EPOCH-7](bugs/EPOCH-7-a-recovery-with-seven-blank-disks-stalls.md) fixed that for an epoch which a second act passes over. A late return was not tried |
| An earlier set of banks can sign a recovery | Not tried. [The decision](recovery-act.md) keeps it |

## Item 18: who touched what

We recorded the size and time of each TLS record between four wallets and the relays, with full wallets and with light ones. The requests were draws, refusals, repayments, pairs, acceptances, wires, grants, terms, stops and resumptions.
Each one showed the same small call, transaction and Fetch, whatever its kind, reference, amount or outcome. The receiver's link looked like a bystander's. That agrees with [the manual](../docs/privacy.md), though two dozen requests would not show a statistical leak.
What unasked requests, a relay with a validator, and a host give away is stated there, and stays. [TOOL-3](bugs/TOOL-3-bars-and-locks-that-missed.md) has `pledge/1`.

## Item 19: disks

| The records said | What became of it |
| --- | --- |
| A dropped rewriting of a block is not caught | It lost a wallet's history in silence. That is [COPY-14](bugs/COPY-14-a-dropped-page-passed-unnoticed.md), which is fixed in part. Validators already read every block back |
| Metadata is not read back, nor anything without `O_DIRECT` | Not tried. It needs a device that lies beneath a real file system |
| A mix of two old backups passes, and a wrong log once in 65,535 | [OPS-42](bugs/OPS-42-bad-backups-that-passed.md) has the first. The second is the chance of a 16-bit stamp, and was not tried |

## Item 20: stalls

**One line under load.** A borrower paid one bank, whose program accepted each payment and booked as many wires. In the runs with an outage, the validators were paused for ten seconds.

| Of each, a second | Proof and round trip | Result |
| --- | --- | --- |
| 4, with one clerk or two, and between banks | 0.2 s, none | No wait was over 2.8 s |
| 3, with an outage | 1 s on four cores, 80 ms | It drained within 15 s, and waits stayed near 3 s |
| 8 acceptances between banks, with an outage | 1 s on two cores, 160 ms | It stayed bounded, and drained |
| 8, with an outage | 1 s on two cores, 160 ms | It grew. That is far fewer cores than the manual asks of such a bank |
| 8, with an outage | 0.1 s on four cores, 160 ms | It stayed bounded in all three runs. On release 0.5 it grew to 430 requests |
| 25 | 1 ms, 160 ms | It grew, with about 22 requests ending each second. Release 0.5 ended about 13 |

So requests that wait share the next transaction, and the fixes of 0.6 made no new backlog. A line does have a ceiling, since a transaction holds seven wires or about fifteen acceptances, and about 2.5 committed each second over that link.

| The records said | What we saw |
| --- | --- |
| Starved light wallets did not recover, and `light` once had a p99 of 17 s | We let 150 run a twelfth of the time for 30 s, and 250 a thirtieth. The p99s were 18 and 31 s, so starvation is enough to explain that figure. Ten seconds later they were 1.2 and 1.4 s, and every answer was right |
| `one-wallet` twice did not end | The case then had 8 cores, on which its 108,000 requests need 240 s, and it was given 150 and 120. Four times too many requests for two cores ended here in 30 s, all right. The whole case did not end in 200 s, with 3.4 of the 28 cores that it needs |
| A crowd comes back slowly, and the others' calls fail | 3,000 were back at three relays in 11.5 s, and the others' longest wait was 1.09 s. A crowd of 30,000 needs the whole machine, so its 52.6 s are still unexplained |
| A flooded follower reported no ledger | One that ran a fifteenth of the time at 5,000 a second said that it was not ready, and was level 10 s after. That report did not come again. By the code, a validator gives position 0 while it fetches a snapshot, which would explain it |
| Long waits and changes of leader on 60 machines, and a run at 30,000 a second | They cannot be tried on one shared machine |
| Wrong orders of files, and acceptances after a stop across an upgrade | The first are from code that [one judge](one-judge.md) replaced. The second were not tried |

## Item 21: a majority that does not commit

A hung disk on an idle ledger did count in the margin, and so did one in a group. That is fixed as [PEER-15](bugs/PEER-15-an-idle-hung-disk-counted.md).
The waits after a restart, for a joiner and for `fsck`, and a snapshot's least bandwidth, are stated costs of the design. They were not tried again.

## Item 22: loans

A reversal that never ended was [BOOK-6](bugs/BOOK-6-a-refund-took-the-wrong-cash.md). What a restore does to `repay-unasked` was [COPY-5](bugs/COPY-5-what-a-confirmation-did-unseen.md) and [COPY-11](bugs/COPY-11-a-restored-wallet-cannot-be-told-not-to-repay.md), and a preview now lists the columns that it ignores.
The manual states that a correction moves later paybacks, and that banks record no interest between them. A due date in the past is taken on purpose. The waits at a million loans were not tried.

## Item 23: smaller answers

| The records said | What became of it |
| --- | --- |
| A minority answers `unknown` | [READ-1](bugs/READ-1-a-minority-that-hears-late.md) has it |
| An id with an apostrophe is refused, and a command calls its entry a repeat | [ANSWER-26](bugs/ANSWER-26-a-payments-id-had-to-be-typed-exactly.md) fixed the first. The second is true, and stays |
| A locked bank counts in an act that is made from files | Not tried. [TOOL-3](bugs/TOOL-3-bars-and-locks-that-missed.md) fixed only the last voter's veto |
| A late act ends a period at its own seal, and a removal of joiners may have no effect | [TOOL-1](bugs/TOOL-1-period-ends-that-lost-a-total.md) fixed the first. The second is a race that was lost, and was not tried |
| `group replace` does not judge a survivor that it cannot reach | It stopped a group for good, and is fixed as [COPY-15](bugs/COPY-15-replace-on-a-member-that-it-cannot-ask.md). That it compares only indexes was not tried |
| Two copies from 0.4, a return to 0.3, and an interrupted `init` | [COPY-4](bugs/COPY-4-sound-copies-ended-each-others-tokens.md) has the first. [OPS-36](bugs/OPS-36-false-damage-after-a-way-back.md) and [OPS-55](bugs/OPS-55-an-interrupted-init.md) are kept by design |
| The status blames validators for slow names | Fixed as [TOOL-18](bugs/TOOL-18-status-blamed-validators-for-a-slow-name-server.md) |
