# CORE-4: a name's first address hid its others

**Found by** the ledger trial, with names that had an IPv6 and an IPv4 address, behind a firewall that dropped the first kind.

**How it showed.** No validator reached another in 40 s.

**Cause.** The addresses were tried in order, each dial gave up before the first had timed out, and the next dial began with the first again.

**Fix.** When a dial is given up while it is still connecting, the process starts that name's next dial with the following address, and stays there.

**Test.** `SlowNames.AnAddressThatNeverAnswersDoesNotHideTheNext` failed before.
