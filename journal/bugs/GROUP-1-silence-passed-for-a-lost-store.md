# GROUP-1: silence passed for a lost store

**Fixed. Found by** the tester of hosts. The store that lived only in memory was found by reading.

**How it showed.** A new group gave `may_fail` as 1 while a member's store was on one machine, and that machine's death lost a 202 and the clerks. `replace` shut out the only holder of a store. `go-alone` served a store from before an outage, and said that it had all changes.

| Cause | Now |
| --- | --- |
| One refusal and five seconds of silence made a store lost, and a lost store did not count as lacked | It is lost only when both others refuse it in one round, and the machine's own is gone too. With a silent machine it is *out of reach*: the machine may lead, but is not whole. A giver that answers takes either mark away |
| A machine that merely failed to read or write its file refused in the same words as one that had none | It says `unusable`, which never makes a store lost |
| A leader always said that it had every store, and so did a machine that did not yet have the register | Each says `Replica::holds_all`, from which `fetching_at`, `may_fail` and `replace` all count |
| A machine whose file was deleted while it was open could give no copy, and never said that it lacked one. Our own test found this | It opens the store again when a copy finds no file |
| `go-alone` checked only that a store opened | It compares the store's last entry with the register's, and names a store that is behind. It sets that aside only if a backup is newer |
| The register and the log went on past batches that a store could not write. If that was so on all three, a restart left three sound stores behind for ever | Those batches go to a file beside the log before the register passes them (`kept_batches.h`) |

**What we turned down.**

- Letting no machine lead while a store is out of reach is simpler, but one member's store would then stop all the others.
- Holding the register back for a store that cannot be written needs no new file. But a takeover and every change of the roster wait for the register, and the log would grow without bound.
- With only the refusals, a group whose dead machine had the last copy could neither replace that machine nor restore that member. So a host's `replace` takes `--accept-loss`. The new machine then says that it lacks the store, which makes it lost by the usual rule.
- The mail is still made anew when it is out of reach. The ledger has all that it had, and every member would wait for it.

**Cost.** A member whose store is out of reach waits for a machine or for the operator, where it used to be offered a restore. A store in trouble costs up to 64 small synced files, and the register waits for each. The links keep their version. Release 0.7 cannot read the notice `unusable`, logs that, and takes it for silence. A machine of 0.7 still says too early that it has every store, so the count is true once all three run 0.8.

**Tests.** `Holdings.*` in `group/holdings_test.cpp`, of which six fail on 0.7, and `host_group_holdings_test.py`, whose four cases fail on 0.7.
