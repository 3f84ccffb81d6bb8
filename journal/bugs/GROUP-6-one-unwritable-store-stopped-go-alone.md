# GROUP-6: one unwritable store stopped `go-alone`

**Fixed. Found by** the tester of the operators' fixes. It came with the fix of [GROUP-1](GROUP-1-silence-passed-for-a-lost-store.md).

**How it showed.** Take a host's group with two members. Preload a library that makes `pwrite` of one member's files give EIO on all three machines, add a clerk to that member, and commit a few requests of the other. Kill all three, and run `go-alone --accept-loss` on one, whose fault goes on. It exited with only "the wallet's store failed: disk I/O error", so no member came out. Release 0.7 went on, and named the member.

**Cause.** Each machine now keeps the batches that a store could not take, and `go-alone` applies them. Any failure of that, or of applying the log's end to one store, ended the command.

**Fix.** The failure is logged, and the store stays behind the register, so the command names its member as it does any other that is behind. A nearly full disk still stops the command, with a message that says so: that fault is not one member's, and another try with room loses nothing. A failure to write a member's small files also still stops it, since they mark the member as restored, and now names the member.

**Cost.** The group's log goes at the end of `go-alone`, so that store never gets its last changes, even if its disk is mended later. The manual says to mend the disk first.

**Test.** `Holdings.ASurvivorGoesOnWithoutAStoreThatItStillCannotWrite` fails without the fix. The stop on a full disk has no test.
