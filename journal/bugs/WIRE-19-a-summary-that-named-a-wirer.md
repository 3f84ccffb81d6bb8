# WIRE-19: an import's summary said that another clerk wires what nobody was told to wire

**Found by** the reader of the manual, by reading.

**Cause.** The count is of all acceptances that are not the caller's, which after a restore or a clerk's removal go to an administrator. The command called them "Accepted first by another clerk, who wires them".

**Fix.** It says "Accepted, but not yours to wire". Each row's own message says who does.

**Test.** `tests/api/lines_test.py` expects the new words.
