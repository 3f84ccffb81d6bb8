# HOST-8: a member that left a host named the wrong end of a period

**Found by** the tester of hosts.

**How it showed.** A member moved to its own machine with a backup. It named a later seal as a period's end than everyone else, and listed no closed proposals.

**Cause.** A host keeps one chronicle of governance for all members, so a member's store has none. The lone wallet read the earlier seals, but told its listeners only of those after its cursor.

**Fix.** Until a store has caught up by itself, the chronicle also hears the seals up to the cursor, through `Listener::on_earlier_seal`. No more is fetched than before. The row's other half, a lost `mail.db`, ended with [HOST-4](HOST-4-sound-stores-were-called-damaged.md).

**Test.** `bug_HOST_8_*` in `tests/bugs`.

**The tester of the fix** tried a member that was admitted after the period's end, one that left for a light wallet, and one that went from its own machine to a host and back. Each agreed with the bank. The test is stricter than before.

**The second fix.** A member that left under the real 0.5 named seal 7 where the bank named seal 4, and listed no closed proposal. It did the same after the upgrade.
Its chronicle shows no gap, but its audit trail shows that it may have been hosted: a host made the store, or it got new credentials three times. At its upgrade such an exporter's wallet drops its chronicle and its waypoint, and so takes the path of the first fix.
Having every wallet of 0.5 read again would need no guess, but would stop the banks for as long as a restore takes.

**Cost.** That start takes as long as a restore, once. An exporter that was never hosted, and has had `reset-admin` twice, pays it for nothing.

**Test.** `left_host_test` opens a fixture that 0.5 wrote, as a full and as a light wallet. It failed before the second fix.

**The tester of the fix** upgraded stores that the real 0.5 wrote: a leaver, a late member, one that is still at a host, a group and a backup. Some were light, had pending requests, were killed ten times, or started in an outage or after a recovery. Each then agreed with the bank, and no request counted twice. But the fix stopped a wallet for good where a recovery had lost old history, which is [HOST-16](HOST-16-an-upgrade-reads-a-history-that-is-gone.md).
