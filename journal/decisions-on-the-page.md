# How the page asks before it moves money

**The problem.** Clerks type without looking, and lists are redrawn under the pointer. Approvals used the
browser's `confirm`, which opens on OK: a key on a focused button and then Enter approved a request. The bank's
screens add acceptances, which commit it to wire money.

**The choice.** One dialog of the page's own serves each such decision. It opens on Cancel, Enter in its fields does
nothing, and it acts on the rows that it names, whatever the list has become.

**Three thousand lines.** The API gives all lines in one answer, so the page filters and sorts them itself, draws
fifty, and asks again every ten seconds or after its own request. Paging in the API would need an index for each
order, for a list that the number of members already bounds. Payments have no such bound, so the wallet filters those.

**Whole names in History.** The store finds rows by a part of their text, which made "ann" match "joanna". A column for
the clerk would have meant rewriting history. At first the route compared whole names in what the store gave back, but
a half-typed name then had it decode every row, which took 57 s for a million. The store now looks for the name with the
separators that stand around it in a row's text, so its summaries rule out whole blocks. With 400,000
entries, four such searches had kept all others out for 23 s, and now the next one is answered at once.

**Requests with no answer** are not in the history. At first the page searched the newest thousand itself, to spare the
loop that answers clerks. Its copy of the rules for references drifted from the wallet's, and the rest could not be
found. The wallet now searches them all, in short turns.

**Whether an entry was new.** After a lost answer the wallet calls the next try a repeat, whether or not the first try made
the request. Treating each such repeat as new showed a colleague's request as the clerk's own success. Comparing
`entered_at` with the browser's clock would depend on two clocks. So the page reads the request before its first try, which
costs one call for each entry.

**Following many decisions.** Asking after each request limited the screen to 200 of them, and hid the refusals at the end of a
long file. The page reads the history's new entries instead. An event stream would do too, but a wallet has few of those.
With failures first, a screenshot still showed only successes, because the browser stayed at the foot of the long list. So
the list scrolls inside its card, below the counts.

**Who decided a payment** was first a field of the payment. Tests that compare a restored wallet's payments with the
original's then failed, since clerks' names are not on the ledger. So the list gives the names beside the payments.
