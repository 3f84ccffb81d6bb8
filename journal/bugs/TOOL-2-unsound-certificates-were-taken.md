# TOOL-2: running parts took unsound certificates, and expired ones said that they could serve

**Found by** the testers of upgrades, of guards and of the wallet.

**How it showed.** A relay took a certificate that named no host, and a wallet one from another authority. Nobody could then connect, yet `/readyz` gave 200. `pledger status` exited 0 when every validator's certificate had expired. A certificate that `certificate renew` had made never renewed itself.

**Cause.** `IdentityFile` checked only a new file's key and expiry. Neither the relay's health nor the survey looked at an expiry. `renew` did not copy the office's address.

**Fix.** A part names what it needs of its certificate, which is that it can serve, and who issued it. A new file must pass each of those checks that the one in use passes, and its first day must have come. A refused file is tried again every second.
An expired relay is not ready, and the cluster can commit only if a validator with a current certificate takes calls. `renew` keeps the office's address.

**Not chosen.** Requiring the issuer outright would stop a relay whose own certificate and whose members' come from two authorities, which works today. Requiring the same hosts would refuse the company's own `server.pem`, which the runbook installs while the wallet runs.

**Tests.** The three `bug_TOOL_2_*` tests and `Identity.RenewingKeepsTheOfficesAddress` failed first. The row's four scripts pass.
`ExpiredValidatorsTest` required the words "can commit" of a cluster whose certificates had all expired, which is this bug. It now requires the opposite.

**The tester of the fix** found two more forms on real processes, and repaired them. Their tests failed first.
A relay took the office's certificate for another host, and no wallet could then connect. A new one must now share a host with the one in use, so a relay that changes all its names needs a restart.
A host whose own `server.pem` had expired said `ready` at its plain `/readyz`, while every client refused it. It now says `certificate_expired`.
As second reader: `ExpiredValidatorsTest` is as strict as before, and no promise became weaker.
