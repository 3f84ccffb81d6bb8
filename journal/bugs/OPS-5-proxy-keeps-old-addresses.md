# OPS-5: the proxy never found a member's new machine

**Found by** the runbook trial.

**How it showed.** A successor took a dead member's name, as the runbook advises, and HAProxy went on checking the old IP address.

**Cause.** HAProxy looks a name up only at its start, unless it has a `resolvers` section.

**Fix.** The block has one, which keeps the last address for 20 days if the name servers fail. A second HAProxy now fails to bind, where it used to share the port with the first.

**Cost.** HAProxy no longer reads `/etc/hosts`, so such members are given by IP address.

**Tests.** `ProxyTest` in `blocks_test.py` runs the block's configuration against a name server of its own. The old block fails it, since it never asks that server.
