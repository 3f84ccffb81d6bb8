# POOL-17: the page misled in small ways

**Found by** the trial of the page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A payback was refused for cash that Overview showed | The reserve was not shown | The tile says how much is kept for undecided payments |
| In an outage, a withdrawn or rejected draw read "Pending" | Its view said nothing of the decision until the ledger had it | A pending request has `declined_by`, and reads "Being withdrawn" or "Being rejected" |
| A double click called a new file "entered before" | It was sent twice | A file that is being sent is not sent again |
| Accepting several failed whole without saying so | The message named one payment | It begins "None of the 2 was accepted" |
| The second clerk to return a payment read that the first wires it | The page worded that itself | Only the wallet says who wires, since [WIRE-4](WIRE-4-instructions-on-the-page.md) |
| A retried file was listed twice for approval | Both the file and its retry count those rows | An import has `tried_again_in`, and the page lists only the first if one clerk entered both |
| Signing out left the figures on screen if the wallet was down | The page waited for the answer | It clears itself first and keeps asking. The browser remembers the sign-out, so a reload finishes it |
| Back showed the last clerk's search | Filters are kept in the address | Each step of the browser's history names its clerk, and another clerk gets it without filters |

**Cost.** Nobody can sign in on that page until the wallet has ended the last session. The browser's own list of visited addresses still has a search.

**Tests.** `tests/browser/true_screens_test.py` has one for each.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The tests of the double click, the sign-out and Back fail on release 0.3. Those of the reserve, the withdrawn draw, the second return and the retried file fail with the page's fix undone.
