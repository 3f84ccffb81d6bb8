# MONEY-5: the late rows of a removed clerk's file told her namesake to wire

**Found by** the second trial of the fixes of who wires, on real processes.

**How it showed.** A clerk uploaded 7,000 draws and an acceptance, and was removed while the file was under way. Colleagues read that she wires it, so nobody did.
A new clerk of her name read "You accepted it, so you wire 100.00".

**Cause.** [MONEY-3](MONEY-3-a-removed-clerks-name.md)'s fix asks whether the name was removed since the request was entered. A file enters its rows a slice at a time, so a late row was entered after the removal.

**Fix.** Once a file's clerk has been removed, its remaining rows are entered with the time of the upload. An order's time no longer implies that its reference is taken exactly, which has its own flag.

**Not chosen.** Giving every row the time of the upload was not built. A transaction's salt digests each entry's clerk and time, so two copies from one image, each going on with the same file, would both take a late acceptance for their own.

**Cost.** For such rows, `entered_at` is the time of the upload.

**Test.** `Wiring.NobodyIsToldToWireALateRowOfARemovedClerksFile` failed without the fix.

## After a restore

An image from before a removal has lost it, so a namesake who was only given a new token was told to wire what the first clerk accepted.

**Fix.** A restore may have lost the removal of any name. So an acceptance that was entered before a restore was confirmed has `wire.by` `unknown`, and keeps its clerk's name for the administrator. So do the later rows of a file from before then.
The time comes from the audit trail's entry for the confirmation.

**Not chosen.** Doubting names only when the ledger shows a mark that the store has lost would spare most restores. But a removal that got 202 has no mark, and release 0.3 made none. It was not built.

**Cost.** After any restore, the true clerk too is sent to an administrator about earlier acceptances, and the page no longer lists them under "Accepted by you". The runbook has that step.
A restore that nobody notices or declares is [GUARD-14](GUARD-14-image-before-an-unmarked-change.md).

**Test.** `Wiring.ANamesakeIsNotToldToWireAfterAnImageFromBeforeTheRemovalIsPutBack` failed before.
