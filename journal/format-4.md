# Format 4

**The problem.** The relation of format 3 parses every request with its details, so each new field needed a new format, or a hiding place. By release 0.6, serials, stamps and knocks posed as withdrawn requests, `Passing` lay in two spare bits of a loan's id, and greetings lay in the salt. Each of these had a bug of its own. Nothing said which releases might still be running, which left [BOOK-20](bugs/BOOK-20-a-bank-that-upgrades-last-misses-greetings.md) and [LAG-26](bugs/LAG-26-an-old-copys-cut-passes-for-a-watermark.md) open.
The fix of ANSWER-30 also needed a request key that an exporter can take with no counterparty, and an image needed a way to see that it is behind.

[The manual](../docs/developers/formats.md#the-ledgers-format) says what format 4 is. This file says why.

## Numbered keys

A key is a series, a line, a number and a value, and the relation takes any series. The wallet gives the builder such keys on every format. Before format 4 the builder disguises a bank's three kinds as release 0.6 did, so the wallet has one way to ask for them.

The own box at first also had room for the store's last *save*, which was meant to show an image that it is behind. [The log of outcomes](log-of-outcomes.md) did that without it, and the payment hub did not need it either, so it was deleted.

Later in the same release, format 4 gained [a payback's shares](stated-shares.md), [a window of keys](a-window-of-keys.md) and [attachments for exporters](attachments.md).

The witness that goes to a remote prover grows only in format 4. So a prover of 0.6 works until the switch.

## The leaf covers the format

Formats 3 and 4 have the same sizes, and at first they had the same leaf. But a validator that serves one row to a light wallet also says the row's format. It could have called a row of format 4 one of format 3, and the wallet would have read a true box by the wrong rules. So the hash of the delivery now covers the format. `Format4.ARowCannotBePassedOffAsOneOfFormat3` tests it.

## A body that nobody checks

Once the relation stops reading details, a counterparty can send any bytes, and both sides must still agree.

| Option | Why |
| --- | --- |
| Stop the wallet at a body that it cannot read | No. Any exporter could stop its bank |
| Odd tags may be skipped, and an even one marks the line as needing an upgrade. This was the first plan | No. Any member could put that mark on a line, and every report would need a state for it. It also needs an act that says which tags may be written, and that act alone is enough |
| Drop such a message | No. Its money has moved, and the ids of later payments count it |
| Have the relation check the tags that it knows | No. A kind could then never take a field that another kind has |
| **Read any body as one that the sender could have sent honestly** | Chosen. Unknown and foreign fields are passed over, and a missing one is zero. The wallet above the reader did not change |

A later field that changes the books is written only after an act of a new kind. A wallet rebuilds every act from its proposal and stops at one that it does not know, so that needs no code now. A release that gives a tag a meaning must go on ignoring it in rows from before that act.

Later kinds of message have a range of their own, and do not count towards a payment's id. Otherwise a release that knew a kind and one that did not would number payments differently.

Requests still hold their details in the packing of format 3, since stores and receipts of every release have that. The codec converts at the boxes.

## Sizes

Tags cost a payback three or four bytes, and the longest one grew from 103 bytes to 109, which no longer fitted the scan row. The row had always kept nine bytes for room and nine for cash, though paybacks send only cash. It now keeps what the batch sends, which gives 112 bytes. Seven grants with references of 12 characters fit, where six did.
A request that did not commit takes one byte more than before, since format 3 had no bits left for the outcome `overtaken`.

## What went with the releases before 0.6

- Every command now asks for the wallet's release before its first call, on the same connection, and refuses one older than 0.6. That costs a round trip, and replaces the checks in single verbs. `pledger import` still wants a wallet as new as itself, since the wallet reads the file.
- A summary is served only with its certificate.
- The scan file without a certificate stays. We had taken it for a form that only wallets of 0.4 ask for, but relays and the audit of 0.6 and 0.7 read it from validators, and a relay serves it by the same code. No wallet since 0.5 asks for it, and one of 0.4 stops at format 3.
- `ledger::CallOff` stays, since ledgers hold it and the audit must replay it. `validator/server/wire.*` stays for the next release's messages.

## Checks

- Release 0.6's own code made the bytes that `earlier/vectors_test.cpp` pins.
- `messages_fuzzer` replayed 20,000 random changes of its seeds. It has not run under libFuzzer. Its first form claimed that all details survive JSON, which is false of `Passing` in format 3 too.
- The simulator founds its ledgers in all four formats and switches them. Its runs of loans use format 3, format 4, and a switch in their middle.
- `scripts/rehearse-upgrade` went from 0.6 to format 4 under load, with five validators, two relays, a host, a group, light wallets and two borrowers. No request failed, and each line's loans agreed after each of the ten steps. One wallet stayed on 0.6 across the switch, said that it needed the upgrade, and then finished its request.
- With those formats, the simulator's seed 50 among five validators broke `exactly_once`. An acceptance came just after a stop, was cancelled, and the borrower tried its payment again. The manual allows that, and the check knew only of returned payments. It now knows of cancelled ones too.
- The promise check reads both formats, and switches a ledger of format 3 among its other acts. One storm of 45 s with loans, a host and light wallets crossed the switch. It kept 80 promises and broke six, and the cases that we read were of one request from before the switch. Its wallet had withdrawn it as `overtaken`, which format 3 cannot record, so the other copy and a restore said `withdrawn`. No run in CI crosses the switch yet.

Scripts outside the project that forge or parse transactions by format 3's mark must found their ledgers with `--format=3`. The testers' `false_shard_is_served` and `false_snapshot_certifies_second_spend` pass that way.

## The index of seals

Format 4 has one more field, which [the entry on disclosures](disclosures-that-do-not-age.md) explains.
