# WIRE-17: a sign-out and a file's progress got errors across a takeover

**Found by** the trial of wallet groups.

**How it showed.** A sign-out that the old leader had saved got 401 from the new one. A look at a file got 503 `catching_up`.

**Cause.** The sign-out needed the session that it ends. A new leader serves before it has counted the rows of open files again.

**Fix.** Signing out with no session succeeds. Calls about files wait for the count.

**Tests.** `Access.SigningOutNeedsThePagesTokenAndMayBeDoneTwice` and `Retrying.ACallAboutAFileWaitsUntilItsRowsHaveBeenCountedAgain`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Each test fails without its half of the fix.
