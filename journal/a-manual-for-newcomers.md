# A manual for newcomers

## The problem

The manual of 0.6 was accurate, and a newcomer who tried to take a bank live could follow two of its pages. The rest packed each rule and its exceptions into one sentence, in words that only the code used. Limits on the number of words had helped to cause that.
None of the API's operations had an example, and the error codes had no remedies.

## What was chosen

- **Recipes apart from references.** `docs/recipes/` has one task a page, with real output. The older pages kept their names and most headings, since the journal and the code's messages link to them, and became references. Each has the common rule first, and its rare cases last, in a table of what one sees, why, and what to do.
- **One page of errors,** by code. `documents_test` fails if the API has a code that the page lacks.
- **Examples in openapi.yaml itself,** so that viewers and generators show them. Each reply's `x-call` says how to get it, so the test has no second list of calls.
- **The runbook stayed one file, with its blocks unchanged,** since tests find those by heading and error messages name its sections. It got an index by symptom.

## Testing the pages

| Option | Verdict |
| --- | --- |
| Run a page as one script, as `first-steps.md` is | Every step that crosses members needs an `until ... sleep` loop on the page, which a clerk should not have to read |
| **Run one command at a time, and repeat only commands that look** | Chosen. A reader looks again too. A command that changes something runs once, and must print the page's output |
| A cluster for each page | Eleven clusters |
| **Two clusters.** Pages that need only a bank and its borrower run side by side, each with another pair of names | Chosen. 25 s in all without sanitizers, and it replaces the test of the spreadsheets' page |

Ids and hashes are learnt from the output and put into later commands, as a reader would copy them. Dates in commands count from today. An example of the API may lack fields that the reply has, so that a new field outdates no example.

The test passed with proofs of a full second on two cores, in 82 s. A cent changed in a recipe, a cent in an example, a wrong winner of an auction and a missing error code each made it or `documents_test` fail.

## What writing it found

- A first draft of the loans' recipe booked a wire right after a reversal, and got `no_cash` in three runs of four. The bank lacks the cash until the borrower's refund, which takes some seconds. That is as designed, and the recipe now waits for the refund.
- `pledger wallet approve` and `reject` printed nothing. `pledger govern show` printed `ledger_format4`. No command showed an error's code, even with `--json`, so a list of remedies by code would have been of no use. The error for a lookalike did not name `--different`. All four are mended.
- What an administrator needs after a recovery or a disk's failure was only on a developers' page.

## Checks, and what is left

Every name in backticks and every figure of the old pages was searched for in the new ones, and none that a user needs is gone. That cannot show that each sentence kept its meaning. The rules for trying a payment again and for paying back between banks were run against the product, and so were the changelog's steps, on a test ledger of 0.6 without load.

Most rare cases were reworded from the old text, and were not run again. [A first reading](a-first-reading-of-the-manual.md) then tried ten tasks from the new pages.
