# What a tester found in the first fixes of 0.7

The first part of 0.7 set out to fix every known loss and wrong answer. A tester who had written none of it then tried other forms of those faults for an hour, on real processes of 61c94345, with 0.6 (43f3483d) for upgrades. The machine was busy, so no figure here is a timing.

## What broke

| Bug | What happened | State |
| --- | --- | --- |
| [BOOK-39](bugs/BOOK-39-the-export-of-payments-aborted-a-wallet.md) | The export of payments aborted the wallet once a loan had over eight instalments. One of the fixes had brought it in | Fixed |
| [EPOCH-40](bugs/EPOCH-40-a-second-recovery-left-both-sides-waiting.md) | A second recovery during a replay left a bank and its borrower waiting for each other | Fixed |
| [EPOCH-41, 42 and 44](bugs/EPOCH-41-a-replay-spent-other-cash.md) | A replayed request spent other cash than it had | Fixed |
| [EPOCH-43](bugs/EPOCH-41-a-replay-spent-other-cash.md#epoch-43-one-returned-release-comes-back-as-two) | A bank's return of 10.00 came back as two of 5.00 | Fixed |
| [CELL-20](bugs/CELL-20-words-that-spell-out-an-order-of-dates.md) | A saved month-first answer outranked the title "Dates are DD/MM/YYYY" | Fixed |

Fresh seeds of tests that already existed found four of the seven. Run `scripts/properties` and `recovery_sim` again after the last change to their code, and not only after the first.

## What held

| Area | What was tried | Result |
| --- | --- | --- |
| A program's order | 13 runs of 240 or 480 draws and repayments at a tight limit, in batches or a file. They mixed second copies, light wallets, a group, a host, kills, cuts, freezes, and two upgrades from 0.6 with the switch under load | Some interleaving of the programs' own orders explained every outcome, and all copies agreed |
| Recoveries | 15 runs of random lending with late wires, coming payouts, corrections, write-offs and changes of offset. They had kills during the replay, copies, a group, a host, images from before and within the lost seals, a lost switch, and seals that 0.6 had lost | In 14 nothing was lost or doubled, and both sides' loans agreed. In the other the bank's image lacked the lost seals, and its borrower's requests waited, as the manual says |
| The archive | Three of those runs lost every disk. The archive had a missing object, or a wrong one with its index lost too, or had stopped early. The first two also had repeated objects | Each draft declared its loss, and the wallets brought everything back |
| Closed periods | In all but one of those runs, ten or eleven reports and exports of each side were read again after the recovery, and at a wallet from the seed | No byte changed |
| Units and dates | 38 uploads to a wallet with saved answers, and 67 rewritten forms of one file | Only CELL-20 was misread. Of the 67, 41 read alike and 26 were refused or asked about |
| Old images | Six images, of running and stopped wallets, of 0.6, and from before a removal that a recovery lost | The removed clerk got nothing |
| A cut-off site | Three splits, with light wallets, a host, and wallets that started during the split | Each draw was answered within 2.5 s, and each idle wallet saw a grant within 7.5 s |

The check of a program's order is exact for one copy, but loose for two. When we told it a limit that was 5% too low, it failed a run with one copy and passed both runs with two.

## The longer runs

| Run | Result |
| --- | --- |
| `recovery_sim`, 10,000 seeds from 4000000, before these fixes | Three failed: EPOCH-41 twice, and EPOCH-43. No loans differed |
| 5,700 more from 6000000, after all fixes but that of EPOCH-44 | One failed, which was EPOCH-44 |
| 800 more from 8000000, after that fix too | None failed |
| 3,000 with `--twice` from 7000000, after all fixes but that of EPOCH-44 | None failed |
| The property about closed days, 600 fresh histories after the fix of BOOK-39 | Two failed by one cent, as explained below |
| The eight scripts of the worst bugs of 0.6 | Seven passed. That of COPY-1 shows [a proved limit](what-one-disk-cannot-know.md) |
| The 347 scripts of the bugs of 0.3 to 0.5 | 329 passed, 17 could not stage their case, and one failed |
| `scripts/demo` | Every answer was right |

The property about closed days has late wires, coming payouts, corrections and changes of offset, on formats 3 and 4. It has no line between banks, and no recovery.
In its two failures a loan was written off in part. Its interest and the part that is income are each rounded once, so on one day the interest grew by 4 cents and the income by 5, while `interest suspended` fell by 1. All reports agreed on that. The test bounds a day's income by that day's interest, which is a cent too tight for such a loan. The test now bounds such a loan's income by its share that is not written off, rounded up.
Our first guess was that a loan which is wholly written off earns a cent by rounding. A story showed that it does not.

Of the 17 scripts that could not stage their case, eight need builds of 0.2 or 0.4, which we did not make. Six cannot work with format 4, and passed on a ledger of format 3. One adds seven validators to five, which is [now refused](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md).
One made too light a load on the busy machine. The last, `page_statement_overlaps_at_dst`, got no file twice. It moves running validators' clocks by months, which they [no longer follow at once](a-jump-of-every-clock.md), but we did not confirm that cause.

The one that failed is `member_clock_at_start`. In further runs it failed two times of seven, and with 0.6 once in seven. The cause was not traced. The member's log falls silent, so the library that fakes its clock may have stalled its timers. [It had](testers-of-ten-years.md#tests-that-failed-now-and-then).

## Things that surprised us, and are as the manual says

- With a group, a second copy, kills and freezes, 157 of 480 requests ended as `overtaken`. A program must expect that in bulk.
- `--unit thousands` outranks the title "Amounts in dollars" with no question. In a layout that was once in thousands, so does an expected total that is a thousand times the file's.
