# HOST-4: a host called sound stores damaged

**Found by** the testers of hosts and of what follows a fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one bad page of `mail.db`, each member that woke was called damaged, and the manual's `restore` discarded its sound store | The mailroom handed its own store's error to the wallet | The log names `mail.db`, and the host mends it. Members have `catching_up`, and are told that they are sound |
| After one failed read or sync of it, wallets that woke hung, and the log said nothing | A store that saves nothing more never calls back | The mailroom looks at its store every second |
| `restart` did not know a member whose seed had failed one read | It looked only among the seated | It seats the member |
| A backup from well before the firm's admission was called damaged | The backfill noted a stop at its cursor and then skipped, so no bridge led on | A wallet that has had no row starts from position 0, stop or not |

**Cost.** One more read of `mail.db` when a wallet wakes.

**Tests.** `Hosting.AFaultOfTheMailIsNamedAndBlamedOnNoMembersStore`, `Hosting.AStoreFromLongBeforeItsAdmissionIsServed`, and the test of a restart in `host_isolation_test`. Each was seen to fail without its fix.

**The tester of the fix** did not take `damaged_mail_is_blamed_on_sound_members` for outdated. The first fix left every member waiting for the operator to remove a file that can be recomputed.
The host now starts again within its process, and checks every page of the file. It keeps a sound one, so one failed read costs no reading of the ledger. It replaces a damaged one with its backup, or else with nothing.
That closes all connections, so it waits up to ten seconds for a lull, and does so at most once a minute. A failed sync still needs the operator's restart. The unchanged script passes, and `DamagedMailTest` was seen to fail without this.
That test also found that the log still called a wallet's store damaged, where the daily backup of `mail.db` met the bad page first.

A host that has members and no mail now skips no seal, or mending would have dropped enacted proposals, which was half of HOST-8. `LostMailTest` was seen to fail without that, and takes the place of that half's expected failure.
The fix's changes to the older tests in `host_test.cpp` are to their fixture, and no check is weaker.
