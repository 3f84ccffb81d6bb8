# POOL-4: the page split a draw-and-pay

**Found by** the trial of the page.

**How it showed.** After a reload a refused pair was two rows, and Try again on either did that half alone. Approvals showed two unlinked rows, an upload counted each pair twice,
and a refusal for the line blamed the party's limit.

**Cause.** Only the entry form knew that two requests were a pair, and only until the page was left.

**Fix.** The API adds `pair` to either half from the [saved link](../draw-and-pay.md), and `by_row` to an import that has pairs. `web/pairs.js` joins the halves for every list, and a decision or a new try takes both.
A failed pair that has no saved link was [MONEY-4](MONEY-4-a-pair-that-failed-under-0.3.md). Once the draw has committed, each half has an outcome of its own and keeps its row.

The history gives `pair` under `for_you`, since an entry must read the same on a copy that never saw the link. The first version looked it up for every entry, which failed the test that no task does much work.
It is now looked up only for entries that failed, which are the only ones that the page joins.

**Cost.** Each view of a draw or a payment reads one more row of the store. The first look at a file with pairs after a start reads its rows. The preview still counts requests, which enters nothing.

**Tests.** Both tests of `tests/browser/pairs_page_test.py` fail on 0.3. Two older ones expected the two rows, and now expect the one.
