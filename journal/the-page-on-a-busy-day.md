# The page on a busy day

A day's work in a browser showed ten faults of the page that no test had met, since tests had few payments, small amounts and one clerk.
`bank_day_test` and `courtesy_test` now have a test for each kind, and nine of those were seen to fail on release 0.4. Most fixes were plain. These four needed a choice.

## The list to wire from

With 50 payments it began 4,500 px down.

| Option | Verdict |
| --- | --- |
| A screen or a tab of its own | The bar is full at 1,280 px, and a clerk would no longer see an acceptance arrive in it |
| Keep it last, under a short box of payments | Five payments would show at a time, and the list would still begin at the screen's edge |
| First, with each list scrolling in its own box | Chosen. Both begin on the first screen |

A list is redrawn whenever its data changes, which would have thrown each box back to its top. So `live` now keeps the position.

## "Try again" on a request that has since succeeded

The page alone cannot know, because a filter such as Refused hides the later attempt. Asking after each failure would cost 50 calls at every refresh, and reading a slow search again costs more.
So the history's `for_you` says `tried_again`, and the page also marks a failure that has a newer row above it.

**A mistake.** The first version looked up all 1,000 entries of a page in one task, and `LongWork` caught it. `for_you` is now made in slices, which also lets it name the halves of every pair.

**What is left.** If a colleague tries a request again while a filtered History is open, the button stays until the filter or the screen changes. It names the old receipt, so it enters nothing.

## An acceptance whose clerk was removed

Nobody is told to wire it, and it was on nobody's list. The wallet's message said so, but only to someone who asked after that request. Matching that message's words on the page would break with its wording.
A payment now has `clerk_in_doubt`. The page shows it in the list of payments, and to the approver, who can still reject the acceptance.

## A draw-and-pay

The page used to join two requests by their reference, and could not where a page of 200 ended between them. Reading on to the other half would have cured one list of five.
The wallet now lists a pair as one request, so the page's joining went, except in the history. There the payment stands for the pair, or the draw if that failed. Statements keep both entries, since their changes must add up.

## Statements at midnight

`month_end_test` restarts a validator under four false clocks around a month's end in Tokyo, and compares five periods on the screen and in the file. It found no fault.
The first version used the last month's end, and a wallet then never answered. Asio fires a timer that is already due by an absolute time of 1 ns, and libfaketime adds a negative offset to that: the timer had nine days to run.
So the month's end lies ahead, and the test moves the browser's clock too.
