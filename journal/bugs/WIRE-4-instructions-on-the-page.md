# WIRE-4: the page gave a clerk no true instruction, or two

**Found by** the review of the finds.

**How it showed.** A clerk who pressed Accept again, after a lost answer or while it was pending, read "Do not wire" about her own acceptance. A reload lost what was hers to wire.

**Cause.** The page took `repeat` for "someone else", made a row for each press, and kept its outcomes only in memory.

**Fix.** The page shows the wallet's `wire`, and has one row for a payment. The list "Accepted by you" is read from the history, which gives `wire` beside its entries so that they stay the same for every clerk.

**Cost.** The wallet does not know what has been wired, so the list only grows.

**Tests.** `tests/browser/wiring_page_test.py`, in Chromium at a group, has a lost answer and a pending one. In its last test four clerks decide the same payments by the page, a file, the API and commands,
with approvals, a rejection, a retry, lost answers, a takeover and a second copy. Each accepted payment must have exactly one clerk who is told to wire.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The tests of the lost answer and the pending one fail if the page takes `repeat` for another clerk.
