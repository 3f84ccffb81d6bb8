# CLIENT-16: ordinary files were refused for a false reason

**Found by** the trial of clients.

**How it showed.** `900,120` under Amount and Days was called a split amount. So was `8000,30` under Terms. Titles such as `Currency: All`, `Cancelled invoices excluded` and `Drawdown,March,2027` refused their files.

**Cause.** Cents in all other rows were taken as a sign of a split, although 900,120 would have none either. The checks of titles saw one word and not its phrase.

**Fix.** That sign counts only if the tail has cents. Up to a year of days under a heading of days or terms is no tail. A month with its year is no amount.
A few phrases are known to say nothing of the amounts: a filter, a place, the currency that dollars were converted from, and rows that are said to be absent.

**Why those are a list.** A phrase that is missing from it costs a refusal, and never a wrong amount.

**Cost.** An unquoted `12,120` in a row that omits its days is read as 12.

**Tests.** The second halves of the tests of CLIENT-12, CLIENT-14 and CLIENT-15. Of 384 saved-again variants and sample workbooks, none that was read before is refused or read otherwise.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The reader from before the fix refuses titles that the tests accept, such as `Currency: All`.
