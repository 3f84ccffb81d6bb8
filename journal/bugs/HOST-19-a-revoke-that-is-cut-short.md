# HOST-19: a revoke that is cut short leaves the wrong holder's wallet as `confirmed`

**Fixed. Found by** the tester of the operator's tools.

**How it showed.** Someone opened a firm's link, and the host was killed in the middle of `host revoke`. After the restart that command said that no invitation has this label. The holder could still sign in, and the host listed the wallet as `confirmed`.
`host propose` leaves such a wallet out, and `host remove` ends it. It is another form of HOST-6.

**Cause.** `Joining::revoke` first saves the invitations without this one, and then records the removal in another file. After a crash or a failed write between the two, the wallet has no invitation, which `stage_of` takes for a member that the operator added.

**Fix.** A revocation first swaps the link for one that has expired and that nobody knows, then removes the wallet, and last forgets the invitation. After a crash at any point the link is dead, the firm is not confirmed, and the command can be repeated.
Merely removing the wallet first would have let the holder open the link again.
A link that was being opened at that very moment could also leave a wallet with no invitation. The acceptance now looks at the invitation again once its wallet exists.

**Test.** `bug_HOST_19_*` has the removal fail, restarts the host, and revokes again. It failed before. The race with an acceptance was read, and has no test.
