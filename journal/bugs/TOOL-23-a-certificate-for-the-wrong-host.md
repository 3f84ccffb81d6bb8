# TOOL-23: a running wallet or host takes a `server.pem` for another host

**Fixed. Found by** the tester of the fix of [TOOL-2](TOOL-2-unsound-certificates-were-taken.md), as a lead.

**How it showed.** A wallet that served with a certificate for `wallet.example` took one for `mail.example` within a second. A client that checks the name can then no longer connect.

**Cause.** Only relays compared a new certificate's names with those in use. Wallets and hosts were left out, because the company's certificate replaces the one that they made themselves, and may have other names.

**Fix.** A wallet's new certificate must share a host with the one in use, unless the wallet made that one itself. A host knows its domain, so a new certificate must go on covering the domain and the members' names below it.
A wallet does not know under which name the company will reach it, so it cannot check the company's first certificate, and neither does its start.

**Cost.** Changing all the names needs a restart, as it does for a relay.

**Tests.** `bug_TOOL_23_*` failed first. `bug_TOOL_2_a_host_whose_certificate_expires_*` gave the host a certificate for `localhost` alone, which is now refused. It now names the host's domain, and asserts the same.

**The tester of the fix** gave a wallet, a member of a group and a host certificates with other names, wildcards, capitals and addresses, and then their own again. Each was taken or refused as the runbook says. The changed test of TOOL-2 asserts the same.
