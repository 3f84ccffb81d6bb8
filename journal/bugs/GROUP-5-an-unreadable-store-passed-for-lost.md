# GROUP-5: an unreadable store passed for lost

**Fixed. Found by** the tester of the operators' fixes. Release 0.7 has it too.

**How it showed.** Take a host's group, and give a member two clerks and a request that waits for approval, all after its last backup. Preload a library that makes `pread` of that member's `wallet.db` give EIO on all three machines, and enter another request. The store was out of reach at first, and 3 to 6 s later "damaged or missing on every machine", with the problem `storage`. The manual's `restore` was accepted, and lost the clerks and the request, which had got a 202. The same happened if only the leader's reads failed, after the followers had lost the file. Without `restore`, everything came back once the disks worked.

**Cause.** A machine retries such a store through `check_database`. SQLite takes a first page that it cannot read for a sign of a wrong key, and only `open_database` put that right. `SideStores::set_trouble` worked out anew at each retry whether the store might be sound, and took every error but "could not be read" for damage.

**Fix.** `check_database` reports a failed read as `open_database` does. A store may be sound until it is seen to be missing, behind or damaged, and a retry that fails for any other cause, such as a failed sync, leaves that verdict as it was. The same mistake was in measuring the file: a `stat` that failed passed for a missing store. Only "no such file" does now.

**Cost.** A store that no machine will ever read again stays out of reach until the operator moves its files away, as the manual says.

**Tests.** `DatabaseFaults.ACheckWhoseReadsFailSaysSoAndBlamesNeitherTheKeyNorThePages`, `Holdings.AnUnreadableStoreIsNotLostWhenItsCheckFailsForAnotherCause` and `Holdings.AStoreThatCannotBeMeasuredIsNotMissing` fail without the fix. `Holdings.AnUnreadableStoreIsLostOnceItsChecksFindDamage` shows that real damage still counts.
