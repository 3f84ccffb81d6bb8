# BOOK-95: a bank's reversal could make its borrower's disclosure unreadable

**Fixed. Found by** the fuzzers `pool_requests` and `messages`, in [the release checks](../release-checks-for-0.7.md).

**How it showed.** A reversal names its payback by an id such as `P1042-0`, and the ledger takes any index up to 255 there. The entry that a disclosure writes for an index over 63 could not be read again: its reader said `bad_document`. No honest wallet sends such an id, but any bank could. We showed this for one entry, and did not stage a whole statement.

**Cause.** Release 0.6 took the top two bits of a *loan's* index for marks, and narrowed the reader of ids to match. That reader also served for the id of a payback, which kept its whole range.

**Fix.** Each of the two fields is read with the range that it can be packed in.

**Tests.** `DisclosedEntry.KeepsAnyIdThatABanksReversalCanName` failed before the fix. Both fuzzers now require that any details which a wallet reads in a message come back whole from a disclosure, and each has this input among its seeds.
