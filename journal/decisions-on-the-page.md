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
the clerk would have meant rewriting history. So the name is used as the text, which keeps the store's
summaries useful, and the route compares whole names in what comes back.

**Requests with no answer** are not in the history. A filter in the wallet would scan up to 400,000 of them on the
loop that answers clerks, so the page searches the newest thousand of each kind and says how many it left.
