# Promises that contradicted each other, and facts that had left the manual

The list of promises for 0.5 named thirteen places, W1 to W13, where the documents disagreed with each other, with the brief or with release 0.3.
Shortening the manual for 0.5 had also moved some facts that users need into this journal. This entry says how each was settled. It belongs to row CHECK-4.

## The contradictions

| | Settled |
| --- | --- |
| W1 | The brief promises survival of crashes, which holds for any minority. Old disks are borne up to the bound, whose default is the largest minority, and a set that has grown now bears more of them. [What is left](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) has no cure. A recovery needs a lost majority, which the brief does not cover |
| W2 | No minority commits anything. A wallet's 202 is not an acknowledgement of a commit, and the API says so. `unknown` in place of `unavailable` is READ-1 |
| W3 | Balances and history show every answer, or wait. The API's page now says so, and names the one route that reads without the ledger |
| W4 | A member chooses a host, and a relay needs a validator's help. Neither can be removed without a real anonymity network or proofs in the browser, which would be features. The README's limits have both |
| W5 | This is ANSWER-7 |
| W6 | The architecture says "another party's", and names the acts that have a request proved again. So does the page on governance |
| W7 | The table points to the measured figure |
| W8 | Both were true. The block restarts a wallet because it may change a setting, and the runbook now says so |
| W9 | The runbook defers to the changelog's steps |
| W10 | Since ANSWER-3, nobody is told to wire an acceptance that comes after a stop, and its wallet cancels it |
| W11 | The promises of 0.3 cannot be kept. An old key can compute the nullifiers of the notes that were made for it, and a majority that may retire a bank can in the end hold all the keys of the total. It needs public notice for that. A waypoint's phase is random and says nothing of what a wallet owns |
| W12 | The later rules are the right ones. A retry that never drew again would spend another invoice's cash. An `over_line` that counted pending requests would refuse a request that fits once one of those fails |
| W13 | See below |

## What went back into the manual

Each of these was checked against the code.

- Clerks: three statuses, the limit on changes that wait, the options of terms, how far a value date may lie, and lines and loans from older formats.
- Files: the exit codes of `import`, what a retry takes, the limits on workbooks, titles and profiles, and the rules for bad rows.
- Governance: names that look alike, the slots for posts, acts that have transactions proved again, the acts that a new member skips, and the auction's limit on banks with new keys.
- Programs: the limits on open rows, long jobs and connections from one address, what a stream does with a foreign cursor, and when a command gives up.
- Operators: a hosted member's limits, a validator's memory, and what the alerts cover.

The time limits of 0.3 did not go back. They were constants of the code, which a page should not repeat, and the promise check still holds requests to 30 seconds.

## What stays in the journal

The rest of the four `moved-from-the-manual` files describes internals as they were at 0.5. Some of it is outdated.
One warning there did not go back: that one founder's key can sign a false feed. A wallet shows only what a certificate covers, and checks the signatures of two operators at least. That is from reading, and was not staged.
