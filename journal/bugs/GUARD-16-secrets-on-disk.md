# GUARD-16: three ways for a secret to reach a disk in the clear

**Found by** the privacy trial.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wallet that aborted outside its packaged unit wrote its seed and passphrase to a core file | Only the unit limited core files | Every run of the program sets that limit to one byte, and empties its `coredump_filter` | `test_a_crash_can_write_no_memory_to_a_core_file` |
| Without `/dev/shm`, a result workbook's rows went to `$TMPDIR` | The library takes its scratch folder only as a first choice | The wallet first makes a file there and checks that it is in memory, and otherwise says to ask for CSV | `WorkbookWriter.WritesNoRowsToADiskWhenItsFolderInMemoryIsMissing` |
| `group form` copied the passphrase into the new members' folders | A path with `..` seemed to lie within the wallet's folder | Both paths are resolved before they are compared | `test_forming_a_group_copies_no_passphrase_that_is_kept_apart` |

Each test failed without its fix.

**Not chosen.** `PR_SET_DUMPABLE` also hides the process's entries in `/proc` from its own user, and stops debuggers and profilers.
Wiping the passphrase would gain little while the seed stays in memory. Memory is still not locked against swapping, and the manual now says so.

**Cost.** No part leaves a core file to debug.
