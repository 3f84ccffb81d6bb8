# HOST-8: a member that left a host named the wrong end of a period

**Found by** the tester of hosts.

**How it showed.** A member moved to its own machine with a backup. It named a later seal as a period's end than everyone else, and listed no closed proposals.

**Cause.** A host keeps one chronicle of governance for all members, so a member's store has none. The lone wallet read the earlier seals, but told its listeners only of those after its cursor.

**Fix.** Until a store has caught up by itself, the chronicle also hears the seals up to the cursor, through `Listener::on_earlier_seal`. No more is fetched than before. The row's other half, a lost `mail.db`, ended with [HOST-4](HOST-4-sound-stores-were-called-damaged.md).

A wallet that already ran alone under 0.5 keeps what it noted then. A wallet that is restored from its seed reads the chronicle afresh.

**Test.** `bug_HOST_8_*` in `tests/bugs`.
