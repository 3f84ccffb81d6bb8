# LOSS-10: copies of a damaged store pushed out the sound backups

**Found by** the trial of the operator's tools.

**How it showed.** Three bits of `wallet.db` flipped. Eight backups later no sound one was left, and nothing had warned.

**Cause.** A backup was a copy of bytes that nobody read.

**Fix.** `Storage::back_up` is the one function that copies a store, for backups and for groups. It now opens the copy and reads every page in use. A damaged copy is removed,
and the store that it came from counts as damaged. The backup then fails, no old one is removed, and `/readyz` says `storage`.

**Not chosen.** `PRAGMA cipher_integrity_check` does not exist in SQLCipher 3. `quick_check` alone does not look inside the last page of a long value, which
SQLCipher reads as zeros, so it runs on top of the guard's check of each page. Checking every page of the file would stop a wallet for a bad bit in a free page.

**Cost.** Each backup reads and decrypts the copy once. A wallet with a damaged page takes no requests until it is restored, even if the page holds only old history.
Going on would pile up requests that no backup could hold.

**Tests.** `DatabaseFaults.NoDamagedPageGivesAWrongValueOrPassesForABackup` damages each page in turn. `test_copies_of_a_damaged_store_do_not_push_out_the_sound_backups` fails on 0.3.
