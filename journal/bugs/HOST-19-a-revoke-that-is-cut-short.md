# HOST-19: a revoke that is cut short leaves the wrong holder's wallet as `confirmed`

**Fixed. Found by** the tester of the operator's tools.

**How it showed.** Someone opened a firm's link, and the host was killed in the middle of `host revoke`. After the restart that command said that no invitation has this label. The holder could still sign in, and the host listed the wallet as `confirmed`.
`host propose` leaves such a wallet out, and `host remove` ends it. It is another form of HOST-6.

**Cause.** `Joining::revoke` first saves the invitations without this one, and then records the removal in another file. After a crash or a failed write between the two, the wallet has no invitation, which `stage_of` takes for a member that the operator added.

**Fix.** A revocation first swaps the link for one that has expired and that nobody knows, then removes the wallet, and last forgets the invitation. After a crash at any point the link is dead, the firm is not confirmed, and the command can be repeated.
Merely removing the wallet first would have let the holder open the link again.
A link that was being opened at that very moment could also leave a wallet with no invitation. The acceptance now looks at the invitation again once its wallet exists.

**Test.** `bug_HOST_19_*` has the removal fail, restarts the host, and revokes again. It failed before. The race with an acceptance was read, and has no test.

**The tester of the fix** found two more forms, and mended them. `host remove` still erased the invitation first, so a failed write left an unconfirmed wallet as `confirmed`. The fix itself forgot that the sheet had been saved, so after a failed `revoke` the page showed the seed again.
Both commands now share `Joining::end`, which keeps the firm's stage. Two more `bug_HOST_19_*` failed before. See also [HOST-24](HOST-24-a-revoke-skips-an-unreadable-wallet.md), [HOST-25](HOST-25-backups-of-an-unreadable-removed-member.md) and [HOST-26](HOST-26-a-revoke-that-is-half-backed-up.md). The old test only lost its mark.
