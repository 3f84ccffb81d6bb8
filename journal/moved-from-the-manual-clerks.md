# Details of the page, lines, loans, files, governance and the pool that the manual leaves out

These held for release 0.5. Each part adds to the page and section that it names.

## [The auction](../docs/clerks/auction.md)

A bid's transcript says
"add one, if that is within the cap", so no bid is proved again because of another.

The ledger takes one bid from each bank, and a bank's replaced key cannot tell where it bids. For that, a bank may bid only with the key that it had at the listing. So after [a new key](../docs/members/governance.md)
it gets `not_allowed` in the auctions that were already open. A bid that it had made stands, and an award goes to its present key.
A listing names the keys of up to 200 banks that have had a new one, in order of admission. Any more of those cannot bid, and none can if the seller's wallet was older than 0.4.

A suspended or retired bank cannot win, so such an award gets `not_allowed`. An award moves nothing in the pool. Listings stay public for good, and only the relay's rate limit bounds how many a member makes.

## [The clerks' page](../docs/clerks/clerks.md)

### Entering a request

| Status | Meaning |
| --- | --- |
| Being withdrawn, Being rejected | That decision is saved, and is final once the ledger has it |
| Already entered | The clerk or a colleague had entered it, so this entry did nothing |
| Too late | Another decision on that payment came first, such as its return after a stop |

### Other screens

| Screen | For |
| --- | --- |
| Lines | Each [line](../docs/clerks/lines.md) that the party gives or has. A bank sets terms, stops, resumes, cuts and writes off here |
| Payments | Where each payment stands, and the cash that was paid back. **Wire the money only once a payment shows under "Accepted by you"**, at the top. An acceptance whose clerk was removed is flagged. A bank reverses a payback here |
| Loans | What is open, overdue and falling due. Each bar leads to its [loans](../docs/clerks/loans.md). A bank books wires, extends due dates and cancels acceptances here, and undoes a write-off under History |
| Upload | A [spreadsheet](../docs/clerks/spreadsheets.md) of requests |
| History | Searching by text, clerk, counterparty, operation, status and dates |
| Statements | Any period as CSV or JSON. The opening balance plus the entries' changes is the closing balance |
| Governance | A bank's [open proposals](../docs/members/governance.md), what became of the last 50, and who is suspended |

### Roles

If a clerk is removed while a call of hers has yet to enter its request or file, it enters nothing and gets 401.

After five wrong passwords, for one name or several, an address
must wait for up to a minute. A slip that its clerk then corrects does not count. A browser in which the clerk last signed in is counted apart, so guessing never keeps it out.

### Approval by a second clerk

A request may wait for approval. Unless it is a file's row, it is judged as if it had been entered at its approval.

An administrator's change may need consent. At most 1,000 changes can wait.

A clerk who can only view gets credentials with no consent. So the consent to such a clerk's first other role names the password and token that the clerk keeps, and new ones make it void. Check with that clerk who holds them.

## [Lines and payments](../docs/clerks/lines.md)

### A line

`pledger wallet lines` and `payments` have CSV exports, which add up to the bank's statement. An export of payments shows them as they stood when it began.
It ends with the paybacks and each line's `set_off`, so its changes add up to `paid_out`.

### A payment

| `wire.by` | Means | `wallet accept` and `show accept` exit |
| --- | --- | --- |
| `you` | Your own acceptance is in a [certified seal](../docs/developers/validator.md), and was `pending` until then. Wire the money once, however often you ask | 0 |
| `another` | Another clerk accepted it, and wires it. If that clerk has been removed, the message sends you to an administrator, even if you now have the same name | 1 |
| `unknown` | An administrator must find out whether anyone has wired. Either it was entered before a restore, which may have forgotten that its clerk's name has changed hands, or its clerk shows as `(unknown)`, since [this copy cannot tell whose it was](../docs/developers/wallet.md) or [a recovery lost an earlier acceptance](../docs/developers/sync.md) | 1 |
| `nobody` | It was [cancelled](../docs/clerks/loans.md), has failed, or is not final yet. While a cancellation is undecided, it is `unknown` | 1, 2 or 3 |

### Draw and pay

A `draw-and-pay` that the room or the line does not cover is refused with `no_room`, unless the call already got 409 `over_line`. If a draw of that `ref` and amount stands already, only the payment is entered.

To try it again, send it with `try_again` and its receipt as `after_receipt`. That pays with the cash that came back, or that a rejected payment left of its draw.
It draws afresh if that cash is gone: a repayment had the same `ref`, or other requests spent it once no other cash was left.

A plain `pay` waits for an open draw of the same `ref` and amount, and is withdrawn if that fails. Two rows of one file are tied only by their order.

### Paying back between banks

The lender's `paid_out` falls with the acceptance, so it matches the wire against that as any borrower would.

### Who bears a loss

Payments from before the ledger's format 2 count as accepted, and releases as kept. So an old line may start with more paid out than its limit, and takes no payment until grants make that up.

### What a wallet does unasked

A bank returns each payment that is `returning`. It reserves the cash of undecided payments for that, and [no number of copies](../docs/developers/note-choice.md) of its wallet spends it.

## [Loans](../docs/clerks/loans.md)

Dates, terms and corrections need format 3, and get `old_format` until then.
Earlier payments are loans with no due date and no interest.

### Terms

| Option | Is |
| --- | --- |
| `--rate` | Percent a year, with at most four decimals |
| `--basis` | `act/360`, by default, or `act/365f` |
| `--late-margin` | Added to the rate from the due date on |
| `--fee` | Percent of the principal, owed at once |
| `--tenor` | The most days from a payment to its due date. A payment that names none is due then |
| `--expiry` | The last day on which the line takes a payment |
| `--utc-offset` | Where the line's days begin, such as `+08:00`. It has no summer time, and is UTC by default |

### Interest

`accept` and `pay` take a value date. That may be up to a year back, or for an acceptance up to a week ahead. A payback cannot be dated before its loan.

### Paybacks

| The bank gives | The wire paid |
| --- | --- |
| An amount | Only principal |
| An amount, `--interest` and `--fees` | Those parts, as its own loan system split them |
| `--wired` | One loan's fee, then its interest, then its principal, and then the next loan's. That may leave no principal |

The wallet splits `wired` as it is entered, after the paybacks that it has under way, and the answer shows the parts. Approval goes by their sum. A payback between banks can name its loan, but records no interest.

### Corrections

A correction may move later paybacks to other loans. They keep their parts. The wallet pauses for that, about a second for each 30,000 later loans on the line.

A borrower's wallet refunds a reversed payback. It withdraws the unasked repayment beforehand, so that no copy of the wallet can still make it.

### Files

A column counts only in the rows whose operation takes it, and is ignored before format 3.
The wallet asks once before it reads one for paybacks or acceptances, and whether a rate such as 0.065 is a fraction.

### Reports

These lists wait for the seal of every answer that the wallet has given, which takes up to a quarter of a second. A call with `Cache-Control: max-stale=1` takes any seal of the last second instead, as the page does unless its own clerk has just acted.

| Command | Shows |
| --- | --- |
| `loans` | Each loan's principal, what is repaid and outstanding, its due date, days overdue, interest and fee |
| `ageing` | Each line's outstanding principal: current, and 1–30, 31–60, 61–90 and over 90 days overdue |
| `statement --member NAME` | All that happened on one line in a period, and the interest and fees charged and paid |
| `journal` | A period in double entry, as CSV for an ERP. Each line's accrual is one entry at the period's end |

`--on` gives the loans as they would stand on a day if nothing more were paid. For a past day it goes by value dates, so it includes a wire of the 31st that was booked on the 2nd.

## [Spreadsheets](../docs/clerks/spreadsheets.md)

A file may have 16 MiB, and a workbook 256 MiB once unpacked.

A file whose rows have moved is listed as another upload, with its own row numbers. A decision on a whole file leaves out the rows that a colleague had entered first.

The command exits 0 if every row committed, 1 if the file cannot be read, and 3 if rows await approval. It exits 2 if a row failed, was left out or returned, or is an acceptance that is not the caller's to wire. It waits out a restart of the wallet, as [other commands](../docs/integrators/api.md) do.
If the answer to `--try-again` is lost, it exits 1 rather than try a row twice.

### Rows that look like other requests

A spreadsheet drops the zeros of `000417`. So a new row is bad if the wallet has a request with the same
operation, amount and counterparty whose reference is in another of the row's cells, or differs from the row's only in zeros, punctuation, a lost prefix or letters outside ASCII.
So is the second of two such numbers in one file, as with `007` and `7`. Stops and resumptions are compared in the same way.

This check takes longer as the history grows.

### The result

A result can be corrected and uploaded. A draw-and-pay is one row in it, and in every count. A row that was left out keeps its cells there, and is skipped until you clear its status and reason. As CSV it may have 96 MiB, if its headings are unchanged.
If a very old upload's result lists only the rows that failed, upload the file again.

A row that came to nothing stays so until a clerk tries it again, and one that was corrected shows as a conflict until then. The page's **Retry** takes the `refused`, `rejected`, `returned` or `corrected`
rows. `--try-again` takes all but the rejected, or those that `--rows` names. While they are being tried again, the file counts them as pending or awaiting approval.

### What the wallet asks

A table with known headings needs no question, nor do a plain title, empty rows, totals that add up, or columns of dates, numbers, names and remarks.
A title is plain if it has only dates, common English words of accounting, and names with capitals, such as `Müller & Söhne KG` or `Offene Posten`.
Where each row names its operation, one other word passes too, as in `Weekly funding request`. Under an unknown heading, a column holds names or remarks if it has mostly firms, or varies more than a status would.
The wallet asks about everything else, in one round.

| It asks about | Answers |
| --- | --- |
| Guessed columns, groups of rows, and repeated lines of an invoice | Confirm |
| Each word in another column, such as a type, status or currency | `enter`, `skip`, `ignore-column`, or an operation |
| Rows that [differ from the others](../docs/clerks/spreadsheets.md) | `enter`, `skip` or `ignore-column` |
| A possible total, or a section such as `Payments` | `enter` or `skip` |
| Unknown words in a title or the amounts' heading | The amounts count `dollars`, `thousands`, `millions` or `cents` |

A wallet keeps the 50 profiles that it used last.

### Rows that differ

The rows of each operation are compared, in any language. The wallet asks about:

- A reference of another series than most, as `CN-17` is among `INV-` rows, or from a far range of numbers. In a file that gives no operations, any mix of series asks. After that, so does each new series.
- A remark, code, sign or figure that differs where two rows in three agree or are empty, and a column that has only two or three codes or remarks.
- A remark that names another invoice or currency, and a workbook's amount in another colour.

### What is read

Headings may be under up to 50 title rows. State what the wallet cannot tell under **How to read the file**, or see `pledger import --help`.
The number format and the encoding are never remembered, nor is `--operation` unless you confirm it.

A file may instead have a Drawdown and a Repayment column. Debit and Credit must be stated, since their meaning depends on whose books they are.
For a list of limits, state `--operation grant`, and each Limit is added to what that borrower has.

One number format holds for a file. `1,250` is read as thousands if two sound rows have a decimal point, or one has an amount such as `1,250.50`.
Otherwise you must state the format, as you must for amounts with three decimals.

### What makes a row bad

A row is refused by name wherever it might be read as another request than the one meant:

- The spreadsheet has changed its reference, as to `4.50001E+11` or `03-Apr`. Format the column as text, and type it again. A row that is marked `committed` under an unknown reference is refused for the same reason.
- It [looks like another request](../docs/clerks/spreadsheets.md), or an earlier row has the same operation and reference.
- Its amount is not a positive number of whole cents, or has another currency, a sign, brackets, `CR` or `DR`.
- Its cells may have moved, as with `12,500.00` or `Birch, Inc` unquoted between commas.
- It stands above the headings, or its values are not in their columns, as when all are in one cell.
- It is a second row of headings that differs from the first. This puts the other rows in doubt.
- A draw or repayment has another party's name beside it, or two columns disagree on the member or operation.
- It repeats a stop or resumption that the line no longer shows.

These rules are for workbooks. A row is bad, and the message names the cell, if a cell that it needs is hidden, struck out, shown rounded or as a date, a formula with no current result, or merged with another row's.
Conditional formats count too. A merged operation or counterparty holds for each of its rows.

## [Disclosure by choice](../docs/members/disclosure.md)

### Extracts

An extract has at most 200 transactions. The refusal of a busier period
names the times at which to cut it.

### Receipts

Each answered request has a receipt. A refused draw-and-pay has only its draw's.

The ledger has no amount for an acceptance, so the files give 0.00.

### Cost

A party's own receipts and statements come from its wallet's store, apart from receipts for requests that release 0.1 answered. Everything else reads the ledger from the genesis, so that what the
reader fetches does not depend on what it is shown. A wallet does one of these at a time. It streams a statement, but the command holds the whole of one in memory.

### Viewing keys and statements

`check-statement` makes the statement again. It also says how many entries the ledger holds beyond it.

## [Governance](../docs/members/governance.md)

### Acts

An act takes effect at its own commit. One that bars or frees anyone, or starts a new sum, makes wallets prove their transactions in flight again,
which they do unaided.

An act voids the other proposals about the same thing. All the members count as one thing, and a member that locks itself voids those proposals too.
Only lists of different exporters stay open when one of them passes. Signatures in files must then be made again. Wallets renew the ones that they posted, after the same checks.

A new name is refused if it has an invisible character, or looks like another's.

| `propose …` | Effect |
| --- | --- |
| `deploy` | Lets a contract, such as `auction/1`, have transactions |
| `validators` | [Changes the validators](../docs/operators/runbook.md) |
| `old-disks` | Sets [the bound on old disks](../docs/operators/founding.md) |
| `new-format` | [Switches the ledger's format](../docs/developers/formats.md) |
| `end-period`, `new-sum` | Names a seal at which [the total](../docs/members/governance.md) may be decrypted |

### Signing with no files

A bank has 255 slots for open posts, and each post takes a proof. A signature takes one, and a proposal up to 239, which hold 2,000 exporters with names of 30 bytes. The agenda names a bank that has a post which only a later release can read.

### The pool's total

`end-period` names a seal. With no `--time`, or one that has passed, it names its own seal, and the total includes that seal. A later `end-period` replaces one whose time has not come.

`end-period` names the first seal at or after its time. The validators keep that seal empty, so the total is the sum of what the members' statements close with at that time.

### When banks come and go

- A key leaves the sum only with its holder's consent, or an opening interval after the act that retired or replaced it.
- `new-sum` must come an interval after the last period's end, and the new sum cannot be decrypted for an interval.
- A bank that was admitted before the ledger's format 2 is in no sum until it has had a new key.

### Raising the capacity

If another act makes wallets prove again meanwhile, the banks must take up and sign the raise again.

## [The credit pool](../docs/members/pool.md)

### Public fields

| Field | Holds | Every transaction |
| --- | --- | --- |
| `terms` | A version, whether the pool is frozen, and the key of the total | Requires it to be as proved |
| `registries` | The valid roots of the tree of members | Requires its root to be there |
| `outstanding` | The sum of all `drawn`, under ElGamal | Adds its own encrypted change, zero included |
| `members` | The name, role, public keys and standing of each of at most 1,048,576 members | Leaves it alone |

Other fields belong to [governance](../docs/members/governance.md). Only an act, or a member that locks itself, changes the first two, and sums commute. So transactions
with distinct nullifiers and request keys get the same verdicts in any order, and none is proved again because of another.

### One shape

| Part | Holds |
| --- | --- |
| 6 nullifiers | The notes spent, and dummies |
| 3 commitments | The notes made, and dummies. The last is the counterparty's, if there is one |
| 64 request keys | One for each request, and dummies, in sorted order |
| A salt, a tag and a hint | The values by which the sender and the counterparty find the transaction |
| The own box, 1,600 bytes | The notes and each request with its outcome, encrypted for the sender |
| The peer box, 176 bytes | The counterparty's note, and what it is told |

A transaction has one counterparty at most. It carries 64 requests with references of 12 characters, or about 42 with 36. Only six of those, or three, can be addressed to an exporter,
which reads only the small peer box. A bank reads its requests from the end of the own box, under the secret that the pair shares.

A note's nullifier comes from its owner's key and its place in the tree, so no sender can make two notes that share one.
A note that its maker keeps may stand for up to 4,096 equal *pieces*, except in format 2. Their number is hidden, and each is spent like a note of its own.

### Hints

A hint has 6 bits of the anchor's number, and 29 for each of the sender and the counterparty. Each part comes from their secret, the anchor and a hidden counter. So a reader works out what its
keys could give under a seal's few anchors and looks those up, at a cost that does not grow with the rows. The relation bounds the counters, so nobody can hide a row from its receiver.

The ledger takes no part twice under one anchor, since that would link two transactions. So under one anchor a member makes at most 8 transactions for one counterparty, and an exporter 128 in all.
On a busy ledger that is 32 and 512 a second. Further requests wait for the next seal.

### Keys

A note commits to the number of its owner's key, so after [a new key](../docs/members/governance.md) it cannot be spent once under each.

| Key | Comes from | Can |
| --- | --- | --- |
| Seed | Randomness | Restore everything |
| Spending key | The seed | Prove transactions. A bank's voting key and its part of the total's key come from it |
| Viewing key | The spending key | Find and read all the member's transactions, and nothing more |
| Address and exchange key | The viewing key | Be sent notes. They are public |

### What a proof shows

The [mock prover](../docs/developers/real-prover.md) checks these rules, derives the statement from the witness, and requires every byte to match.

- The sender holds the spending key of a member, and is not locked. Any counterparty is a member too.
- Each input is the sender's note, in the tree under the anchor, and is spent once.
- Each request has its key, and is there once.
- Roles allow each request, and a refusal for being frozen or suspended is true. Any other outcome
  that moves nothing is the sender's own word, and harms nobody else.
- Each request is covered in its turn, and the new notes hold exactly what is left. Every amount is in range.
- A bank that may not grant returns room only out of the note that the same member released.
- `outstanding` gets the change in `drawn`.
- The tags and boxes are those of the notes and requests, so what is sent can be found and spent.

A second relation makes each bank's opening notes, and holds only during the genesis or a raise. Each opening commits to that bank's share, with blindings that cancel over all the banks.
So every validator checks that the shares add up to the capacity, and nobody learns one.
