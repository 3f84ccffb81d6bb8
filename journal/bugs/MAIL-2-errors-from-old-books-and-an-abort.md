# MAIL-2: a light wallet denied what its mail would have told it, and aborted

**Fixed. Found by** the tester of readers.

## Errors from old books

**How it showed.** Behind 50 unread rows, the banks admitted a bank and reinstated the firm. A draw-and-pay on the new line got "no member has this name", and a pledge got "A suspended member pledges nothing".

**Cause.** `needs_fresh_books` lists the errors that a later seal could make wrong, and lacked four. A full wallet whose feed lagged had the same fault.

**Fix.** It now has `bad_counterparty`, `not_allowed`, `not_deployed` and `old_format`. Such a call waits for a confirmed position and is tried again, or else gets `catching_up`.

**Cost.** A misspelt name costs a question to the validators, and gets 503 in place of 400 while the ledger is out of reach. Waiting before every error would have done that to mistakes of form too.

**Test.** `Denial.OfAMemberWaitsForTheActThatAdmitsIt` failed before the fix.

## The abort

**How it showed.** A light wallet that was far behind turned to the full feed, and stopped with a broken invariant.

**Cause.** The wallet decides before each seal whether it needs that seal's details. Its own first payment that said that it listens turned listening on in the middle of a seal, and a later row of its bank in that seal had no detail.

**Fix.** Listening begins with the next seal. The bank cannot have read a seal to which it is still adding, so no attachment is lost. The next seal then finds that it lacks details, and turns back in the usual way.

**Test.** `Listening.ExpectsNoAttachmentInTheSealThatBeginsIt` failed before the fix.
