# HOST-23: an idle restored wallet signed its clerks out

**Fixed. Found by** a browser test that failed once on a busy machine, `RecoverySheetTest.test_a_restore_points…`.

**How it showed.** A hosted wallet was restored, and its administrator set a password by the recovery sheet and signed in. The next screen said that the session had ended because the wallet had restarted. With the default settings that takes two minutes without a call, or less at a host that is nearly full.

**Cause.** A host closes idle wallets, and keeps their sessions in their stores. A wallet whose restore is not confirmed erases those sessions when it opens, since they may come from the backup. So it also erased the ones that had begun since. Another test had met this earlier, and went round it with a long `linger_ms`.

**Fix.** Such a wallet stays open while anyone is signed in to it.
The other way was to mark the sessions that began after the restore, and to trust those. An image of the unconfirmed store would then have brought them back.

**Cost.** A restored wallet holds its place at the host for up to 30 minutes after its clerk's last call, until the restore is confirmed. Only a clerk who has signed in can cause that.

**Test.** `RestoredTest.test_an_idle_restored_wallet_keeps_its_administrator_signed_in` got 401 before the fix. It also checks that the wallet closes once the clerk has signed out.

**The tester of the fix** read the change, and found no fault. The sessions end by the same limits as before, and the test that moved to `RestoredTest` asserts the same.
