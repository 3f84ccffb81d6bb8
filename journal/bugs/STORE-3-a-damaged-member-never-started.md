# STORE-3: a group's member that met damage as it started never started

**Found by** the storage trial.

**How it showed.** With one bad bit in the first pages of `wallet.db`, a member exited at every start, though the manual says that it takes a copy.

**Cause.** Only a running member dealt with damage. Opening passed the error on.

**Fix.** A store that is too damaged to open is renamed to `wallet.db.damaged`, and the member goes on as one that has lost its store. Other errors, such as a full disk, set nothing aside.

**Cost.** The old file takes room until an operator removes it. If all three stores are damaged, the members now wait where they used to exit, and the group still needs a backup.

**Test.** `MemberDisk.AStoreThatIsTooDamagedToOpenIsSetAside` failed before the fix.
