# A lender's line is a function of history

## The problem

Tried as a bank would, the pool had no lender. A bank that had granted 33 million saw `drawn 0.00`, five
payments reached it as two sums with no reference, and it could stop a bad borrower only by a public vote.
A borrower could release one bank's limit to a rival, and a loss fell on whichever bank paid out. Draws
had to stay hidden and as fast, so the relation could not learn about lines.

## Decisions

**The book follows from the ledger alone.** Whether a payment is within its line is settled when it is
read, from the requests between the two members up to that place. Nothing local goes in: not the clock, and
not what a clerk has entered. So two copies of a bank, a restored one and the borrower all get the same
verdict, and an old store needs no migration beyond reading its own history once. Judging at the time of
acceptance would have been more lenient, since a grant could rescue a payment that was over the line. But
two copies could then each accept one of two payments that fit only singly.

**A payment counts against the line until it is decided, even once it is marked for return.** The first
sketch stopped counting it at a stop. But its acceptance may be in flight. A release that lands between the
two would then be kept, and the acceptance would leave more paid out than the limit. A payment that was over
the line when it came does not count, since no honest copy ever accepts it.

**Accepting and returning are one request in the wallet too.** The relation gives them one key. The wallet
knew a request by its operation, so it would have taken a rival copy's return for an unrelated request, and
made its own acceptance again under a later root, once the key had expired. An operation can now share
another's references. The alternative was one operation with the answer in its details, which would have
left history and events without the words `accept` and `return`.

**The wallet gives an acceptance its payment's amount,** though the ledger does not carry it. The rule on
approvals, the approver's restatement, a file's cross-check and a program that wires money all need it. It is
filled in from the book on both sides.

**The reserve is an amount, not a set of notes.** Keeping each undecided payment's note would hold the reserve
even against a second copy of the wallet. But a bank with 100,000 undecided payments could then merge none of
them, and a return could carry at most six notes' worth. So the planner judges requests against the balance
less the reserve, and spends any note. The price is that two copies spending at once can dip into it. No line
is overdrawn by that: a return waits until there is cash. The one exception is a released note with
room to go back. In a freeze the relation wants that very note, so it is always kept apart, frozen or not.

**One return for all of a transaction's excess releases.** Only five requests to an exporter fit a
transaction, and one transaction can hold 64 releases. Returned singly, the note would be spent after the first
five, and a freeze would strand the rest.

**The release of a cut is named after the last event that changed what is due.** Naming it after the newest
cut looked natural. But a copy that has seen two cuts and one that has seen only the first would then use two
references, and release the first cut twice.

**A write-off leaves `paid_out` alone.** Lowering it would open the line for new payments, and the two
sides' books would differ. It lowers only the exposure.

**Drawing and paying in one step is two requests.** The payment waits for the draw's seal, so it takes two
proofs. Putting both in one transaction would save a second, but needs a dependency between requests inside
the planner, which every draw would pay for. Entering them as a file was wrong: a payment after a refused draw
would go ahead on older cash.

**A test genesis records its limits in the openings' own boxes,** and not as grants in history. Grants would
have needed a transaction for each limit, and a new wallet would have taken them for requests that another copy
had made, which is how it detects a restore.

## What the tests taught

The property test passed 160 seeds at once, and was nearly worthless. Two planted bugs, a release that ignores
what is paid out and a payment that ignores those that await, both survived its four seeds. Random grants had
made every line roomy. Now the borrowers start with room from a third bank, and the altered one tries the exact
edges of its line. It catches those two, a release that ignores undecided payments, and separate references
for accepting and returning.

The simulator then found what the property test had not, in about one seed of some thousands. A bank's payment
counted on a draw in flight. Before there was a reserve, it would have waited for that draw's notes. Now the
reserved notes covered it, a freeze refused the draw, and the bank could not make a return. Where there is a
reserve, a request no longer counts on anything in flight.

One seed in about 220,000 spent the reserve in another way. A group's leader had refused a large payment, and
sent a small one on the cash that this left. Only a file's refusals were saved, so its successor judged the large
one again, found that cash had arrived, and sent it too. Every certain refusal is saved now. We guessed that the
same with a refusal that was not yet certain would be far rarer, and the next 150,000 seeds had one. So where there
is a reserve, a request now leaves what earlier ones need until their refusals are certain. A request that is
approved late can still displace one that is in flight across a restart. Closing that would take a write for every
request that is sent, and all that it would spare is a return that waits for cash.

Searching payments by text through history's index was quick until a status was added. With 20,000 accepted
payments ahead of the first that awaited, it took 122 ms, and it grew with their number. A search now reads a
bounded number by each index, and may give a short page.

Timing only the API's calls missed the one slow screen. In a browser, a bank with a million payments got every
screen within 152 ms, except its statement for the running quarter, at 200 to 330 ms. That screen asked where the
period stops, so the wallet waited for a new seal, which may be 250 ms away. It now asks only about a period
that has ended, and shows the last 100 entries in place of 200. A downloaded statement still waits.

## What a bank needs

A transaction has one counterparty, and tells an exporter of about eight acceptances at most. So a bank proves about once for each
payment that it decides or returns. At 2,000 requests a second, a tenth of them payments, the benchmark's busiest bank gets 26 payments
a second. With 32 cores it accepts as quickly as anyone draws. With 8, its acceptances queue and share transactions, and take about twice as long.
