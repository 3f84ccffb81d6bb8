# STALL-17: a padded extract killed a wallet, and disclosures hung in an outage

**Found by** the trial of loads and limits, and the trial of the API.

**How it showed.** An extract that was padded with 11 million empty objects took a wallet to 2.4 GB. In an outage, checks of receipts and extracts hung for 60 s.

**Cause.** A body was bounded in bytes, but each value of the tree takes some thirty times its text, and the tree was copied twice. A reader of the ledger gives up only after a minute of silence.

**Fix.** The first pass of `parse_untrusted` counts values and stops at 500,000, for every JSON body and file but a full statement, whose entries are read one at a time.
That pass is now a SAX handler, since the library does not show a callback the numbers and strings of a list that it has discarded.
Every call that reads the ledger again first waits for a fresh seal, as other calls do. The padded extract now takes the wallet to 61 MiB.

**Cost.** Such a call takes one more round trip, and a wallet that is rebuilding answers `catching_up` to it.

**Tests.** `test_an_extract_with_too_many_values_is_refused_unread` and `test_checks_in_an_outage_are_refused_like_other_calls` failed before.
