# DISK-6: the warnings of a wallet's store missed its log

**Found by** the rerun of the disk tester's script for DISK-2.

**How it showed.** The line that says that a store lacks its last writes went to the standard output, in another format and with no UTC time. A log that is taken from the standard error alone lacked it.

**Cause.** The store's library used spdlog and did not link it. So it compiled a copy of its own from the headers, with a default logger of its own.

**Fix.** It links spdlog. `nm` finds no other such copy in `pledger`.

**Test.** `DatabaseFaults.ALossIsLoggedWhereTheRestOfTheProgramLogs` fails without the fix.
