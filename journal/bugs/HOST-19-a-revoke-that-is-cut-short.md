# HOST-19: a revoke that is cut short leaves the wrong holder's wallet as `confirmed`

**Open. Found by** the tester of the operator's tools.

**How it showed.** Someone opened a firm's link, and the host was killed in the middle of `host revoke`. After the restart that command said that no invitation has this label. The holder could still sign in, and the host listed the wallet as `confirmed`.
`host propose` leaves such a wallet out, and `host remove` ends it. It is another form of HOST-6.

**Cause.** `Joining::revoke` first saves the invitations without this one, and then records the removal in another file. After a crash or a failed write between the two, the wallet has no invitation, which `stage_of` takes for a member that the operator added.

**Test.** `bug_HOST_19_*` has the second write fail, restarts the host, and revokes again.
