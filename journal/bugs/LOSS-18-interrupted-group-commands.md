# LOSS-18: an interrupted `go-alone` ruined the last member, and a failed `form` replaced the certificates

**Found by** the trial of the operator's tools.

**How it showed.** A second `go-alone` said that the member had no whole store. After `form --host` ran out of room, no clerk trusted the wallet.

**Cause.** `go-alone` marked the store as a backup, and a member gives up such a store. `form` wrote its certificates first.

**Fix.** `go-alone` leaves a file until it has finished. With that file there, a second run goes on, and the member refuses to start, since its store may hold what the group never committed.
`form` builds the other folders under temporary names, and changes this wallet's certificates last.

**Cost.** None. A `form` that was killed among its last few small writes could still leave the new certificates on a wallet in no group, which [OPS-54](OPS-54-three-slips-in-forming-and-replacing.md) fixed.

**Tests.** `test_going_alone_can_be_finished_after_it_was_cut_short` and `test_a_form_that_fails_keeps_the_certificates_and_can_be_run_again` failed before.
