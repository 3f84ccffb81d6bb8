# The outside check of 0.7's new features

Two testers who had written none of the product checked it from the manual, on real processes. [The last check](#the-last-check) was of the final code. [The first](#the-first-check) came earlier, and tried more by hand.
The machine's load was 30 to 240 on 32 cores, so no figure here is a timing to publish.

## The last check

The checker records every call and answer under seeded faults, and judges the record against the manual. It shares nothing with the project's own checks. The first tester's changes to it were lost, so it was taught 0.7 again. [This patch](outside-check-of-0.7.patch) applies with `patch -p1` to a copy of the checker for 0.6, and its `seeds.py` repeats the runs.

| Program | Plays | Judges |
| --- | --- | --- |
| `outside_check.py` | Nine members with every operation, in formats 3 and 4 and across the switch, in regions, as groups, at a host or a host's group, and with sign-on | Each answer, read, event, file and disclosure, and that no private value is on a disk or a link |
| `books_check.py` | Servicing on eight lines, a payment hub whose bank rejects some transfers, and two firms at a tight limit. Its recoveries destroy three of five validators' disks, and lose up to ten seconds | That each request takes effect once and in order, both sides' books and journals, interest to the cent on five lines, and that each acceptance is wired once and each credit booked once |

### Twenty fresh seeds

Seeds 7500 to 7519 ran on c0188bdf, each with 60 s of faults, beside CI.

| | `outside_check.py` | `books_check.py` |
| --- | --- | --- |
| Runs | 14 | 6 |
| Calls; final answers | 95,348; 32,422 | 30,153; 4,218 |
| Faults | 526, of which 139 struck a group and 10 a region | 283, with 8 recoveries that lost 1,444 answers |
| Other cases | 6 switches to format 4, 39 answers `overtaken`, 4,807 calls that tried sign-on | 1,436 paybacks, 963 wires split again by the manual, 304 transfers, 318 credits, 9,215 rows in order |
| Found | Nothing in 7 runs. The others had only ANSWER-8, the known race of a draw-and-pay with a cut, 36 times | Nothing in 5 runs. For the sixth, see below |

**Seed 7514 failed at first, and the checker was at fault.** A write-off named a loan that was written off already, and got 409 `conflict`. That answer was true, but the manual did not list it, and the checker took it for a repeat that was turned away. We mended both, and judged the same record again.

Five requests were given up, which waited for a lost request of a member whose store was lost too. The manual allows that for a day.

Each check has a falsified record that it must catch. The 28 of `books_check.py` were caught. Of the other 97, one was missed at first, since nothing judged the balances from before a member's first entry. That is now judged, in all 14 records, and all 97 are caught. A second reader read each check that was loosened for 0.7, and had two narrowed.

### What it found before that

About 30 runs on earlier commits of the same day found these. All are fixed, and none came back in the twenty seeds.

| Bug | What a client saw |
| --- | --- |
| [ANSWER-80](bugs/ANSWER-80-a-retry-before-a-restart.md) | After a restart, a request ended as `overtaken` with no cause. The project's own check found this, once it was [tightened](#the-projects-own-check) |
| [BOOK-60](bugs/BOOK-60-a-repeat-during-a-replay-was-turned-away.md) | After a recovery, the repeat of a saved request got 404 and then 409, and yet the request committed. The first fix missed a repeat that was waiting meanwhile |
| [BOOK-61](bugs/BOOK-61-a-replay-waited-needlessly-for-paybacks.md) | After a recovery, draw-and-pays waited for a lost payback that they did not need. Later requests to the same member still wait behind one that does, which the manual now says |
| [HOST-60](bugs/HOST-60-a-recovery-stopped-a-host-with-no-mail.md) | A host that had lost its `mail.db` just before a recovery served nobody until it was restarted |

The payment hub came through every recovery with no payment wired twice or never, and no credit booked twice. In the twenty seeds, eight credits waited for a clerk with `unknown_invoice`, presumably since a recovery had just lost their loans.

### A refusal on a line that never lacked room

The first check left [one refusal](#the-recorded-runs) unsettled. We staged it: a colleague releases all of a line, a draw-and-pay follows in the same transaction, and a grant and a cut reach the ledger first. In 3 of 84 tries the pair got `no_room`, though the ledger never shows the line short.
Each is explained by putting the grant after the refusal, as [the manual](../docs/developers/note-choice.md#the-order-of-requests) allows once a refusal has lost a proof. The bank had sent each cut before its grant was answered.

That order would not exist if the bank had sent its cut only after its grant was answered. We tried that 167 times, and got no such refusal, which does not prove that there is none. The checker excuses only the first case.

### The project's own check

| What was weak | Now |
| --- | --- |
| Any request could end as `overtaken`, and before format 4 as `withdrawn` | It needs a later request of its clerk or file, and one of the manual's causes while it was open |
| The hub's fault skipped itself after 15 s | In a tour it fails the run. It held the hub while it waited, so after an earlier restore the hub could not set itself up again. That is the likely reason for the skip, by reading the code, and we did not see it happen |
| The tour of groups had lost `--hub` after a failure | It has it again. **We did not find the cause,** since nothing records what had failed. In seven such tours no check of the hub broke. Three failed otherwise: one by ANSWER-80, and two by a change to validators that was mended the same hour |
| Any loan request could get `old_format`, and no test of CI began in format 3 | Only servicing can, on a ledger in format 3, and one tour begins there |

### What the last check left out

- Upgrades from 0.6, and the checker's scripts for slow links, clocks, overload and 60 validators.
- Recoveries in `outside_check.py`, whose judge does not know them. So approvals, auctions and disclosures met none.
- The search for private values in the runs with a hub.
- Real distance, since a proxy delays the bytes and TCP sees none. Only two of the twenty runs had regions.

## The first check

The first tester tried the order of busy programs, regions, the servicing of loans and hosts on three machines, on four commits from 99b7d66f on, with 0.6 (43f3483d) for upgrades. The states below are those of that day, and [the index](README.md#bugs) has today's.

### What broke

| Finding | State |
| --- | --- |
| Five invoices a second, each drawn and paid to one of three banks, had a p99 of 23 s from Hong Kong and a growing queue | [Fixed](notes-for-a-rush.md#streams-of-other-shapes). A fresh seed then had 1.49 s |
| [ANSWER-70](bugs/ANSWER-70-a-stream-of-large-requests-falls-behind.md): a stream of large requests falls behind | Open |
| [ANSWER-71](bugs/ANSWER-71-a-request-looked-like-itself.md): a request that was tried again was called a lookalike of itself | Fixed |
| BOOK-44: a loan and the journal split a waiver differently, and waived interest could become a credit | Fixed, and tried again |
| Cancelling an acceptance moved its waiver to a loan that the bank had never named | BOOK-45. Such a cancellation is now refused, which we did not try again. BOOK-50 is another form, and is open |
| A line's credit stopped at the largest amount while further wires committed | Such a wire is now refused |
| A bank cannot hold a surplus, waive or open a loan for another bank, and a repricing passes over loans that had no terms. The manual said neither | It now says both |
| The order of rows [hints at their region](#what-the-order-of-rows-shows), which the manual denied | [Fixed in part](the-order-of-rows.md), and the manual has the rest |
| An old history entry has the reason `closed` where 0.6 said `withdrawn` | The changelog now says so |

### The recorded runs

The checker that tried 0.5 and 0.6 records every call and answer of nine members under seeded faults, and judges the record against the manual. It is not in this repository, since it shares nothing with the project's own checks. It has learnt these:

- Format 4, the switch to it under load, and the changelog's upgrade with its own commands.
- Random worlds of three to five regions, which are lost, split and slowed. A proxy delays each connection, so TCP itself sees no distance.
- A host that becomes a group under load, and whose machines are then killed, cut off, emptied, put back and replaced.
- Programs that never wait. An answer `overtaken` needs a later request of that clerk, and at a member with one store a freeze, a suspension or something that it received.
- Servicing on nine lines at once. Both sides, their journals, their closed reports and fresh restores must agree. Interest is worked out again where every entry names its loan.
- A payment hub, and sign-on at a small provider.

| 32 runs, each with a fresh seed | Count |
| --- | --- |
| Calls; final answers | 235,551; 33,901 |
| Faults | 3,877, of which 240 struck a host's group and 56 a region |
| Switches to format 4; upgrades from 0.6 among them | 10; 4 |
| Answers `overtaken` | 314 |
| Paybacks; figures of loans that were judged; loans worked out exactly | 15,366; 4,803; 618 |
| Transfers in wire files; calls that tried sign-on | 472; 2,038 |

| Runs | Result |
| --- | --- |
| 17 | Nothing |
| 7 | Only ANSWER-8, the known race of a draw-and-pay with a cut |
| 4 | BOOK-44 twice, the waiver that moved, and ANSWER-71 |
| 1 | Requests ended up to 82 s after the last fault, where 30 are allowed. Proofs of 0.3 s took 4 to 6 s on the busy machine, and the stream changed banks often |
| 2 | Not judged, since a restore from coded history took over 60 s. Validators read that at the lowest priority, which probably starved it. We did not confirm that. In one of them the checker also misread a proposal's hash |
| 1 | Not judged, since a light wallet was a minute behind. It got more than the one row of mail a second that the manual allows |

Three of those runs first showed faults of the checker, such as not knowing `written_off`, and were judged again once it was mended. Each check has a falsified record that it must catch. All 123 were caught, on two of the records.

With every kind of fault at once, the ledger is down for most of a run on so busy a machine. Such a run has about 300 final answers, and too few cases for the falsified records. Runs with fewer kinds of fault found all that was found.

Two more runs came later, on 755336b8, and are not in those counts. One found that [another loan's cancellation](bugs/BOOK-50-another-loans-cancellation-moves-a-waiver.md) moves a waiver too, which is BOOK-50.
The other called one refusal false, which [the last check](#a-refusal-on-a-line-that-never-lacked-room) looked into. A draw-and-pay of 55,058.77 got `no_room`, though its line never had less than 199,179.23 available. A colleague's earlier release of 338,619.66 to that bank was in the same transaction, and would have emptied the line when both were entered. Grants and a cut then came first, so that the release only met the cut.
The rule that later grants count as coming after a refusal probably allows this. The checker excuses it for a member's room, and not for a line. We left the checker as it is.

### Other trials

| Area | What was tried | Result |
| --- | --- | --- |
| A program's order | Four runs of 240 or 900 requests at a tight limit, over connections with different lags, with kills, cuts, freezes and a light wallet | The program's own order explained every outcome |
| Shapes of streams | Nine shapes at once from Hong Kong, twice, with delayed packets | Every answer was right. At a full limit the p99 was 2.4 to 6 s. The streams that fell behind are above |
| Other worlds | Four worlds with delayed packets, each losing a region or two: a southern one, a crowded Europe, three equal regions, and an island 620 ms away | Every answer was right, and the lead went to a central region. Nobody outside a lost region waited over 3.4 s, and a wallet that reached both sides 4.9 s |
| Two copies of a bank | Three runs of 56 entries that vie for one credit or one loan, two of them with kills | No credit was used twice. A named write-off spread to other loans, which was BOOK-42, and no longer did after its fix |
| Recoveries | Five runs of random servicing, with a host's group, copies, an image, a light wallet, kills and a second recovery | All came back as it was, and no closed report changed |
| A host's worst days | Nine stories. All three machines are replaced in turn with approvals open. A survivor goes on alone after missing removals, or with no stores, or while the others return. Two or three images are put back. A replaced machine returns. The leader dies after each of the operator's verbs. The host is rebuilt from several leaders' backups | Nothing was lost, and no removed clerk or member was served |

#### What the order of rows shows

Nine wallets in three regions drew at random times. Two wallets' rows are of one region 25% of the time by chance.

| Rows apart | 1 | 2 | 3 | 10 |
| --- | --- | --- | --- | --- |
| 80 transactions a second, of about 3,200 pairs | 29% | 25% | 24% | 24% |
| On a machine that stalled, of about 1,400 pairs | 42% | 32% | 27% | 24% |

A batch's rows stay together, and so do those that one stall held up. The first and last places in a seal showed nothing. We did not measure what the age of a row's root shows.

### What was not tried

- Any of the issues' targets for speed, and more than 15 validators.
- A real browser, HAProxy or remote provers in front of or behind a host's group, and firms that join during its faults.
- A restore of a bank that has a payment hub, and a real identity provider.
- A light borrower at hundreds of paybacks a second. By the manual's own figures it would fall behind.
- A wallet that is left on 0.6 at the switch, and the packages' units in an upgrade.
- An exact check of order with two copies or an image. The record's check is looser there.
