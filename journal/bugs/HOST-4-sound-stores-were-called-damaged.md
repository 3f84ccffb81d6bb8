# HOST-4: a host called sound stores damaged

**Found by** the testers of hosts and of what follows a fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one bad page of `mail.db`, each member that woke was called damaged, and the manual's `restore` discarded its sound store | The mailroom handed its own store's error to the wallet | The log and a failed start name `mail.db` and its remedy. Members have `catching_up`, and are told that they are sound |
| After one failed read or sync of it, wallets that woke hung, and the log said nothing | A store that saves nothing more never calls back | The mailroom looks at its store every second |
| `restart` did not know a member whose seed had failed one read | It looked only among the seated | It seats the member |
| A backup from well before the firm's admission was called damaged | The backfill noted a stop at its cursor and then skipped, so no bridge led on | A wallet that has had no row starts from position 0, stop or not |

**Not chosen.** The host could discard a faulty `mail.db` by itself. That costs a reading of the whole ledger, where a restart or the file's backup costs little, and it would bring on HOST-8. So the operator must still act.

**Cost.** One more read of `mail.db` when a wallet wakes.

**Tests.** `Hosting.AFaultOfTheMailIsNamedAndBlamedOnNoMembersStore`, `Hosting.AStoreFromLongBeforeItsAdmissionIsServed`, and the test of a restart in `host_isolation_test`. Each was seen to fail without its fix.

**One script is outdated.** `damaged_mail_is_blamed_on_sound_members` removes `mail.db` only if a member was blamed, so it now ends before it has mended anything. It passes once it always takes that step of the manual.
