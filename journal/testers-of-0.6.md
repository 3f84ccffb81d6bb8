# What three testers found at the start of 0.6

Three testers each had about an hour with release 0.5 (6dd86d6d), on its unchanged programs. Each find was repeated, and passed with its trigger left out.
Causes come from reading the code, and they tried no fix. Each new id below has a file in [bugs](bugs/).

## The tester of clients

It found ANSWER-13, ANSWER-14, LAG-8, LAG-9 and HOST-10, and four more cases of known bugs.

| Bug | Case | Cause, and a fix to try |
| --- | --- | --- |
| ANSWER-11 | A hosted member whose store is full gets 403 for the repeat of a committed draw | `Reception::screen` refuses every route that enters. Move the limit to the desk's `check_room`, which applies only to new rounds |
| ANSWER-5 | With `member_pending` under 64, a hosted file of 110 rows gets 202 and is never entered. After `host restart` it keeps a later file out too | A slice of up to 128 rows must fit whole into twice `max_pending`. Cut the slice to the room |
| ANSWER-5 | A bank imports a file again after its acceptance was cancelled, or its payback reversed. It reads "1 of 1 committed" and exits 0 | `ImportCounts::standing_of` asks what was undone only of releases. Count every undone row |
| LAG-3 | While a bank keeps sending rows, a light wallet's pledge is pending after 30 s with 8 rows before it, and a later draw commits | The outbox skips a contract that does not draft ahead of mail until no row waits. A pledge needs only the member's own rows |

**What held.**

- Three storms had two banks, of which one was a group, a light exporter, a light group, and two hosted exporters that slept between calls. There were 367 kills, pauses and network cuts of 0.1 to 35 s, up to five at once. Files entered 40,022 rows, beside returns, reversals, cuts, pledges and 129 auctions. The host had 256 provers, to keep HOST-2 out.
- In those, every row that a result called committed was in the history, resumed streams equalled the history, and 1,406 closed reports never changed. In the last two, nothing took effect twice, and both sides' loans and all the reports agreed. The first storm's checker lacked those checks or had mistakes in them.
- A file of 30,000 draw-and-pays was entered once at a hosted wallet, a light one and a light group, each killed three times.
- None of twelve long replies that a stop cut off looked whole.
- Two light copies of a seller and two of a bank raced over 14 auctions and 56 pledges. Auctions also held with approvals, a full lot, and a suspended or retired winner.
- A hosted borrower's refund outlasted a freeze and a restart. A retired bank's acceptances, corrections and cut were right.

**Seen once.**

- Behind mail, a light wallet's `statement` falsely says that the ledger is out of reach (`fresh_seal.cpp`).
- A pledge to a retired bank commits, and no operation releases a pledge.
- A draw-and-pay that is due ten years ago commits.
- `loans --csv --until` with a future date gives today's figures with no warning.
- A group's member ended by SIGHUP, probably from the harness's shell.

**Untried leads.**

- A file that is answered while the desk is full may be passed by a later file (`Imports::enter_later`).
- An upload with `--leave-out-bad-rows` that is sent again after a takeover is checked afresh. It may enter a row that its preview left out, or fail `--expect-rows` though it was entered.
- Each listing scans all that were ever made (`listed_as`).
- The storms had no power cuts, disk faults, one-way cuts, approvals or proofs of a whole second.

## The tester of the core and the record

It found PEER-7, LAG-10, LAG-11 and HOST-11. It also taught its checker of records wrong clocks, a crowd and a turnover of validators, and wrote a smaller record of draws and repayments across the upgrade from 0.4.
Stepping a running validator's clock with libfaketime stopped its timers, most likely because that library moves timer descriptors too. A library that moves only the wall clock did not.

**Untried leads.**

- A leader that has heard no majority for a moment dates a seal 1 ms after the last one (`next_time_ms` in `sealing.cpp`). On an idle ledger that could be yesterday.
- Nothing checks that relays can reach a joiner before the leavers go.
- Light wallets that ask for summaries which nobody has may each hold four of a relay's 48 fetches of old seals for 5 s.
- A clerk's second file passed her first: a repayment that was uploaded after 5,000 draws got `no_debt`. No promise orders two files, but the manual reads as if one did.
- It did not run a crowd of hundreds of wallets, clocks that are wrong by over a day, or power cuts during a change of validators.

## The tester of the operator's tools

It found COPY-7, COPY-8 and TOOL-7 to TOOL-11. `validator keys` could be run again after an interruption.

**Seen once.**

- `group replace` of one seat at both survivors within 0.2 s exits 0 at both, and the later folder is refused with "unknown ca". Four other tries held.
- A wallet of 0.5 that starts before the validators are upgraded says `catching_up`, and names no cause.
- The only alert for a `recovered` wallet after 4 s was `PledgerAccessUnrecorded`, which names another cause.
- `validator check` passes `peers` in the wrong order.
- An interrupted audit leaves its scratch folder. An audit of a folder whose newest index is lost exits 3 with "no certificate", and names no damage.

**Untried leads.**

- Running the step "Start a relay" again drops `barred`.
- A mistyped `BACKUPS` is made on the wallet's own disk, with no alert.
- A restore does not check the party if the wallet's own seed is gone.
- A renewal's `certificate request` fails on the founding's file.
- It did not run the package under systemd, a bar beyond the runbook's test, hosts across changes of validators, releases 0.1 and 0.3, or power cuts that lose unsynced writes.
