# SAFE-1: the manual destroyed a passphrase, and its change left backups behind

**Fixed. Found by** the tester of disks.

**How it showed.** The manual's move to an HSM removed the old passphrase though `change-passphrase` had failed, and then neither opened the seed. On a wallet that 0.6 had made, the change always failed. The command also exited 0 and left backups under the old passphrase: if their folder was not mounted, if one read failed, or if the seed had been sealed afresh since they were made. A second run mended nothing.

**Cause.** The block's lines were not joined, and its `sed` only replaced a line that 0.6 does not write. The command knew a backup only by the bytes of its seed, took a failed read for another wallet's backup, and returned at once if the wallet's own seed had been changed.

**Fix.** The command first reads every backup, and tries both passphrases on each distinct seed file. It writes nothing unless all reads succeeded, and `backup_folder` has a backup of this seed. It moves whatever the old passphrase opens to this seed, on a second run too, and names what neither opens.

Each backup's new bytes follow from its old ones. So a wallet still takes the same backups for its own, and the members of a group still arrive at the same file.

The blocks now stop at their first failure, add the line if it is missing, and remove the old passphrase only once the wallet has started without it. The page on going live had the same block, and the one for a validator the same `sed`.

**What was not taken.** The wallet's store knows whether it has ever made a backup, which would tell an empty folder from a missing one. But a host keeps that in thousands of stores, and a rebuilt wallet has forgotten it. So an empty folder is always refused, and the message says what to do if it has always been empty.

**Cost.** Two or three runs of Argon2id for each distinct seed file in the folder. A second run needs the old passphrase too.

**Tests.** The three tests of `wrapped_keys_test.py` that name this row failed on release 0.7 and its manual.

**The fix moved another copy's backups.** The tester of the fix found it. Two copies that share a backup folder and a passphrase have one seed in different bytes, just as one wallet has before and after a rebuild. The command moved them all, and named none. If a backup with other bytes is newer than this wallet's seed file, another copy made it, so all with those bytes are now left alone and named. If none is newer, nothing tells the two cases apart. Those are moved, since the manual goes on to remove the old passphrase, and each is named with what the other copy would need. Every other backup that moves is named too. `wrapped_keys_test.py` has a test with two copies.
