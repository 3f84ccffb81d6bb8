# A first reading of the manual

Only its writer had tried [the new manual](a-manual-for-newcomers.md). So a model that had seen no code, test or journal did ten tasks from the README and `docs/` alone, on real processes of release 0.7. This is a model's reading, and no person's: it reads whole pages and misses no link, so a clerk will stumble in more places.

All ten tasks were finished. No figure was wrong, and nothing took effect twice.

## How it differed from real use

The test ledgers had three validators and proofs of 100 ms. The founded ledger had one bank and full proofs. Its machines were folders of one machine, with the blocks' paths replaced and stand-ins for `systemctl`, `sudo` and `chown`. The browser's page and HAProxy were not tried.

## The tasks

| Task | Where the reader stumbled | The mend |
| --- | --- | --- |
| 1. Draw, pay, accept and book the payback | With two loans open, the recipe's payback paid the other invoice | The recipe names `--invoice` |
| 2. A spreadsheet in thousands with a bad row | The bad row showed only after the question. Once the other rows were entered, the mended file refused the earlier `--confirm` code | The page says so, and how to see that only the mended row is new |
| 3. A wire that is too large, a waiver and the journal | The recipe said that a wire for more than is owed is refused. One for 45.83 more than its invoice owed went through, and paid another loan. The reader then took the headings `interest` and `due` for "interest due", and tried to waive interest which that wire had paid. `show waive` does not exist | The recipe states where the rest goes, and where to see what is owed. Servicing says that a waiver is a `pay` |
| 4. Draws from a program, across a wallet's restart | The program crashed on the first event, an `opening` whose `ref` is null. Only the schema told of it. Mended, it saw each of 30 draws once, of which one was answered as a repeat | The API's page names that event |
| 5. The payment hub | Nowhere. Every line was as the page shows | |
| 6. A receipt for an auditor | The recipe has a bank play the reader, and the reference said only that an outsider needs "any seed". The steps had to be guessed | Disclosure has the four steps, as they were run |
| 7. Founding, and admitting a member | The office's second member certificate failed with "member.crt exists". No step gave `charter` to those who are not founders, or showed that a wallet works. `balances` failed at once on a wallet that was starting, though the API's page promised 10 s | A sentence for each |
| 8. A lost disk, and an archive | Nowhere | |
| 9. A host on three machines, and replacing its leader | The runbook's block needs `FRONT` and `--host`, and a host takes neither. A sound new group listed a machine under `cannot_open_at` for about ten seconds, and the remedy given was a restart, which stops the group if another machine is dead | The page says what to take out. `/groupz` now lists such a machine under `fetching_at`, which needs no action |
| 10. Explain a draw, and add a verb | See below | A new page, and a paragraph in the architecture |

No block of commands that a test runs had to change.

## The developer's answer

From the docs alone, the answer was this.

1. The wallet in Hong Kong finds that `draw INV-1` is new, and saves it.
2. Its judge gives it an outcome, and the planner packs it with others and chooses notes.
3. The proof takes a second. The transaction carries a key made from the reference, so it counts once.
4. It goes through a relay to a near validator, encrypted to that one.
5. That validator and another operator's check the proof, and spread the batch. The leader logs its id.
6. Once a majority has saved that and two replays agree, the clerk is told `committed`.
7. The wallet saves its new notes when it reads the certified seal.
8. The ledger keeps no order among a wallet's transactions. The judge does, with a lane for each clerk.
9. A request passes an earlier one only if neither could change the other's outcome.
10. The one that was passed then commits or is withdrawn as `overtaken`, and is never refused.

The files that the architecture names for these steps exist, and the judge's header agrees on the lanes. The code was not traced further. But the architecture said nothing of a clerk's order, and its paths leave out the first folder.

For a verb, the guess was a contract's `cli/verbs.cpp`, its routes, openapi.yaml and `tests/api`. That is enough for a report. It missed that the pool's verbs are spread over several files, and that a new kind of request reaches the rules, the judge, the books, the spreadsheets and the models. No page said how to build or run one part's tests. [Adding a verb](../docs/developers/adding-a-verb.md) now does.

## Faults of the product

`pledger host` ignored `--login` while `PLEDGER_LOGIN` was set, and so called another server than the one named. Its verbs shared one set of options. That is mended.

These two only confuse, and were still open when this was written:

| Fault | To see it |
| --- | --- |
| `loans` has no column for what is owed, and two headings that read as one | Task 3 |
| The refusal of a waiver or of a large wire lists every possible cause before the one useful sentence | Task 3 |

The amount `3O`, with the letter O, was refused as "not in dollars". It is now "not a number", and `Meaning.ALetterTypedForADigitIsNotTakenForACurrency` failed without that change.

`disclose` drops a time's last zeros, as in `12:06:47.97Z`, and `history` does not. That stays. The command prints the time as its file has it, and a receipt is checked by writing it again and comparing. So three decimals would make a tenth of the released receipts false.
