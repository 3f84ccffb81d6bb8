# GUARD-7: a period's total was wrong, lost, or unknown to a later member

**Found by** the trial that used the product as its members would (the first), and the trial of changes of keys and validators (the others).

**How it showed.**

1. A period ended at night with 1,000.00 drawn. Its total opened as 251,000.00, with the next morning's first draw.
2. With no transaction after the period's end, the next `end-period` erased the period for good.
3. A bank that was admitted later said that no period had ended, and signed `new-sum` seconds into the opening interval. The closed sum could then never be opened.

**Cause.** A wallet takes the sum after the first seal from the named time. Nothing made that seal but the next record, which was then in it: a draw, or the act that overwrote the naming.
A newcomer skipped to its admission, past the seals that ended periods.

**Fix.** The wallets' rule is as it was, and the leader now makes it true. Once a majority's clocks reach the named time, it orders nothing, seals what it has with a date one millisecond before
the end, and closes an empty seal. A new leader orders nothing until it has replayed the entries that it inherited, since they may hold the naming. A newcomer's feed skips no stretch in which a period may end.

So there is still one value for each period, which 0.2, 0.3 and 0.4 all agree on. Totals that were named before open to the same figures, shares stay good, and a wallet that is upgraded after
the time has already ended the period at the same seal. A period that 0.3 named for a later time is exact too. Under a leader of 0.3 the first two faults remain, and nothing worse.

**Options that were worked out and dropped.** Each had wallets take the sum from the seal before. If one period is ever decrypted both ways, the difference shows one seal's draws, so each needed a mark that keeps 0.3 from giving a share.

| Mark | Why not |
| --- | --- |
| A new kind of measure | Every wallet of 0.3, an exporter's too, stops with `bad_act` at a routine act |
| A time far in the future, which 0.4 maps back | The act's title must be the one that 0.3 builds, so the ledger would state a false time for good. A wallet that is upgraded later has passed the seal. And 0.3, blind to that period, would give shares for another right beside it |
| No new rule, but wallets ask for a seal at that time | It needs a wallet to be running, and a busy ledger is still off by one seal |

**Tests.** `PeriodsEnd.*` in `validator/commit/sealing_test.cpp` (idle, busy at six phases of the seals' rhythm, and with every validator down at the time), and
`PeriodEndsTest.ALaterMemberKnowsEveryEarlierEndAndStillSkipsTheRest`. Each fails with its fix taken out. `changing_banks_test.py` compares a timed total with the statements on real programs, and the fixtures' test opens the totals that 0.2 and 0.3 named.
By hand, with validators and one bank at 0.4, and the other bank and an exporter at 0.3, both releases listed the same seal and opened 1,000.00 from one share of each.

**Cost.** Commits pause for up to half a second at a period's end. After an election, ordering waits for the leader's replay. A newcomer reads the seals from the last act before each period's end up to that end,
which can be most of the ledger if acts are rare. The validator now knows one field's name, `period_end`, in any contract.

**What remains.** A store that skipped period ends under 0.3 still lacks them until it is rebuilt from the seed. An act that is enacted within a second of its own time may end the period at its own seal, as one with no time does.
