# STORE-11: on a full disk, the loss of a wallet's log was noticed and then forgotten

**Found by** the trial of the stores' marks.

**How it showed.** After a kill the log was cut to nothing, and the disk was full. The first start warned and exited. With room the wallet was `ready`, not `restored`, and three acknowledged requests gave 404.

**Cause.** A start records the loss in `data.generation`, and then removes the mark that showed it. If it could not write that file, it only warned.

**Fix.** That failure now ends the opening, before the mark or the log is touched. The next start finds the loss again.

**Test.** `StoreFile.LostWritesThatCannotBeRecordedAreNotForgotten` failed before.

**Cost.** A wallet that has lost writes does not start until it can write `data.generation`. It says so.
