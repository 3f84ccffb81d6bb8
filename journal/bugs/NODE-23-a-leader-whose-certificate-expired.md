# NODE-23: a leader whose certificate had expired kept the lead

**Found by** the core's trial.

**How it showed.** The leader went on committing over its old connections, while `pledger status` said that the cluster could not commit. Validators with good certificates that restarted could not connect to it, and stayed `recovering`.

**Cause.** The expiry was checked only at a start and in handshakes, and `pledger status` took a refused handshake for a validator that was down.

**Fix.** Such a leader hands over to the next voter that keeps up, and that one does the same if it has expired too. Each waits three seconds the first time, and twice as long each later time, up to 96 s.
`pledger status` accepts an expired certificate from the right authority, names the problem, and counts that validator in no margin. The runbook has the steps for certificates that have already expired.

**Not chosen.** Never standing for election once expired would stop a cluster in which all have expired, as they do on one day if they were founded on one day. It would also stop one in which the expired validator has the only log that can win.
Counting it as stuck would cost an election's timeouts at each resignation, where a handover costs one round.

**Relays and groups,** by reading only. A group's links use certificates with their authority's dates, which last 30 years. A leader whose `member.pem` has expired resigns once it reaches no relay, if another member does.
Nothing waits for one relay, so a wallet that cannot connect to an expired one uses another.

**Cost.** While all certificates are expired, the lead moves about every 96 s. When half or more have expired, renewing them still pauses commits, since a renewed validator refuses the others until they have restarted too.

**Tests.** `Expiry.ALeaderHandsOverOnceItsCertificateHasExpiredAndNotBefore` and `ExpiredValidatorsTest` in `operator_test.py` fail without the fix. `ShunnedLead.AClusterInWhichAllShunItCommitsThroughout` guards the other side, and
`HttpTest.AClientThatAdmitsAnExpiredCertificateStillChecksItsIssuer` the check of the issuer. In the trial's script, all four validators that restarted were ready within about a second, and the cluster committed after each.
