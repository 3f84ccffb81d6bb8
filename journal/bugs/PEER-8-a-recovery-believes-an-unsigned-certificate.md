# PEER-8: a recovery believes a certificate that nobody signed

**Found by** the tester of the core, before release 0.6.

**How it showed.** Three of five validators survived. One operator replaced its running validator's `certificate` by one with no signature, which named seal 1,000,000 and a version of the set that never existed. `recovery draft` then printed that confirmed requests are lost, named no witness, and wrote nothing. `recovery install` refused a sound act that the banks had signed, even with `--accept-loss`, and said to draft a new one at the liar. Both worked when the same file named the present voters.

**Cause.** `may_be_genuine` took any certificate whose check ended with `later_voters`, which comes before any signature is checked. By the code, an act that is then drafted with `--accept-loss` declares every seal up to 1,000,000 lost, so `is_undeclared` passes over any true certificate. That was not run.

**Fix.** A certificate of unknown voters counts only with a true signature of a known validator that the witness's operator does not run. If every validator has been replaced, no such signature exists. So a witness also shows the last certificate of each earlier set, one of which the asker can check. A certificate from a relay or wallet that has no known signature stops the draft with a message, and never enters the act.

**Not chosen.** A witness could give the updates that lead to its voters. But once it has heard of the act, it no longer has them outside its seals, and it cannot open those.

**Cost.** A testimony reads a few more files of certificates.

**Tests.** `AFalseWitness.NeedsAnotherOperatorsSignatureOnACertificateOfUnknownVoters` was seen to fail without the fix, and `bug_PEER_8_*` has real processes. `AnActFromBeforeAChangeOfAllValidators` holds the case that the old rule was for.

**The tester of the fix** read it, and ran recoveries of six and of nine with honest witnesses, which it did not hinder. It forged no other certificate. `bug_PEER_8_*` is as strict as before, and no promise is weaker.
