# OPS-65: `admin.toml` forgot the company's authority

**Found by** the trial of the operator's tools.

**How it showed.** `server.pem` was the company's own, and `admin.toml` named the company's authority. `group form` without `--host`, and `reset-admin`, put `authority.pem` back, and the latter also `localhost`. The runbook's next command then refused the certificate. `group replace` and `go-alone` write the file in the same way.

**Cause.** Each took the certificate for the wallet's own.

**Fix.** If `authority.pem` did not issue the certificate, the file keeps its `authority`, provided that this exists. A lone wallet's also keeps its `wallet`, if the certificate lacks the host that would have been written.
A new member's folder gets a copy of that authority as `admin-authority.pem`, since its machine may lack the path. `group form --host` replaces the certificate, so it still writes `authority.pem`.

**Not chosen.** Keeping both lines always would end the repair of a login that is wrong, for wallets with their own certificate too.

**Cost.** None. If `admin.toml` has been moved off the machine there is nothing to keep, and the new one must be edited as the first was.

**Tests.** In `tests/api/group_slips_test.py`, `test_a_lone_wallets_new_login_still_trusts_the_companys_certificate` and `test_the_members_logins_still_trust_the_companys_certificate` failed before. `test_logins_trust_the_certificate_that_takes_the_place_of_the_companys` covers `--host`.
