# MAIL-2: an upload denied a member from old books

**Found by** the tester of MAIL-2's first fix.

**How it showed.** Behind unread mail, an upload got "no member has this name" for a bank that had been admitted. With `bad_rows=leave_out` its sound row would have been left out.

**Cause.** The reader looks names up in the wallet's newest seal, and its refusals never reached `needs_fresh_books`.

**Fix.** If a row's counterparty is denied and the call has no fresh books, the wallet waits for those and reads the file again, or answers `catching_up`.

**Cost.** A file with a mistyped name is read twice, and in an outage it gets `catching_up` and not its bad rows.

**Test.** `Denial.OfAMemberInAFileWaitsForTheActThatAdmitsIt`.
