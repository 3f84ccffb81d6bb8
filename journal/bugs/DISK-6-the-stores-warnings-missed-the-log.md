# DISK-6: the warnings of a wallet's store missed its log

**Found by** the rerun of the disk trial's script for DISK-2.

**How it showed.** The line that says that a store lacks its last writes went to the standard output, in another format and with no UTC time. A log that is taken from the standard error alone lacked it.

**Cause.** The store's library used spdlog and did not link it. So it compiled a copy of its own from the headers, with a default logger of its own.

**Fix.** It links spdlog. `nm` finds no other such copy in `pledger`.

**Test.** `test_a_lost_log_is_told_of_on_the_standard_error` in `store_faults_test.py` fails without the fix. A first test, in the store's own test program, passed without it too, and was removed.
