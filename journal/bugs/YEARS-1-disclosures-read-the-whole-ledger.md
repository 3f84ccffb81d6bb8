# YEARS-1: making an extract or checking a disclosure reads the whole ledger

**Fixed in 0.7. Found by** a study of release 0.6 on aged ledgers.

**How it showed.** Over two million rows, with the feed held to 100 Mbit/s, `pledger disclose extract` of one draw failed after 300 s with "no answer in time".

**Cause.** Each of these read from the genesis, so that a relay could not tell which seal mattered. No progress was kept, and the command waits five minutes.

**Fix.** [Disclosures that do not age](../disclosures-that-do-not-age.md).

**Test.** `old_ledger_disclosure_test`.
