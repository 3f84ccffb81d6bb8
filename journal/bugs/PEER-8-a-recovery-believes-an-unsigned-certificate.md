# PEER-8: a recovery believes a certificate that nobody signed

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** Three of five validators survived. One operator replaced its running validator's `certificate` by one with no signature, which named seal 1,000,000 and a version of the set that never existed. `recovery draft` then printed that confirmed requests are lost, named no witness, and wrote nothing. `recovery install` refused a sound act that the banks had signed, even with `--accept-loss`, and said to draft a new one at the liar. Both worked when the same file named the present voters.

**Cause.** `may_be_genuine` takes any certificate whose check ends with `later_voters`, which comes before any signature is checked. By the code, an act that is then drafted with `--accept-loss` declares every seal up to 1,000,000 lost, so `is_undeclared` passes over any true certificate. That was not run.

**Fix to try.** Have a witness give the updates that lead to its certificate's voters, and count the certificate only if they hold. Name the witness of each certificate that is not kept.

**Test.** `bug_PEER_8_*` in `tests/bugs`, which is expected to fail.
