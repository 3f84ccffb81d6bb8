# EPOCH-40: a second recovery left a bank and its borrower waiting for each other

**Fixed.** [The testers of 0.7](../testers-of-0.7.md) found it on real processes.

**How it showed.** A second recovery came while a bank and its borrower were still asking again for what the first had lost. Both then had 13 to 24 requests `pending`, all of which had once been answered, and new requests on that line waited behind them.
That happened in three runs of three. By the code it would have lasted until the day's patience ended, and the waiting requests would then have been refused or withdrawn. The model also showed a repayment that had committed coming back refused.

**Cause.** Two orders disagreed. A wallet asks first for what the later recovery lost, since that had gone ahead of all that still waited. But it decided which of the other side's requests to wait for by their bare positions, and those of the later epoch are all higher.
So the bank's first request waited for everything that the borrower had yet to send, and that waited for the bank.

The two older tests of a second recovery missed it. In one the replay was over, and in the other the sides did not alternate.

| Option | Outcome |
| --- | --- |
| Give each request its very first position again, and replay in the first order | Not built. Requests that were new between the recoveries would then wait behind lost ones that they had already passed, for up to a day |
| One order for both uses: the later recovery's losses first, and then by position | Chosen. It is `LostTransfers::Turn`, and no stored form of 0.6 changes |

A request that was only in doubt at the second recovery now comes after all that had answers, since it waits for every lost transfer.
The wallet also took a repayment that was lost twice for a new one, and so did not put its unspent paybacks back in full. It now saves where the lost replay began.

**Figures.** `recovery_sim --twice` interrupts the replay at a random moment. Before the fix 52 of 160 histories failed, and after it none of those did. Four runs on real processes then passed, with a light wallet, kills, second copies and new requests among them.

**Not tried.** A wallet of 0.6 still waits by bare positions, so a pair with one of those can still stall after two recoveries.

**Tests.** `Replaying.ARequestThatIsLostTwiceDoesNotWaitForThoseThatHadFollowedIt` and `RecoveredHistory.SoDoesOneThatASecondRecoveryInterrupts` both failed before the fix.
