# OPS-33: `group replace` said nothing of a host that the certificate lacked

**Found by** the trial of the operator's tools.

**How it showed.** The new member joined, but a client that called it directly refused its certificate. `form` refuses such a host.

**Cause.** `replace` never looked at the certificate.

**Fix.** It names the host, and the two ways on, which the runbook gives too. It does not refuse. The member does serve the group, and clerks through the proxy or the other two, and the wallet's own authority cannot sign for a new host.
A refusal would so keep a group at two members until every clerk had a new authority.

**What is left is kept by design.** A client that calls the member under such a host still refuses it, as it should. The manual promises that the certificate stays right only under the dead machine's name,
so no promise is broken, and there is no test that is expected to fail.

**Test.** `test_a_groups_blocks_can_be_run_again` failed before.
