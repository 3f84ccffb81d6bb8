# NODE-31: a draft that a crash left in a data folder prevented the next mending

**Found by** the trial of changes of validators, which also tried the move to `data/renewed`.

**How it showed.** `data` was an ext4 mount point, and the validator was killed while it filled `data/renewed.draft`. After `fsck` no move was due, so the draft stayed, with a link to every file.
When one of those inodes was damaged later, the validator said "the folder cannot be renewed: File exists" and was never ready. A crash just after the move likewise left the old names in `data`. Both kept the space of files that were later dropped.

**Cause.** The draft had one fixed name, and a link to a damaged inode cannot be removed. Nothing tidied up at a start.

**Fix.** Drafts are numbered, so one that cannot be removed is in nobody's way. Each opening of the folder removes what it can of them, and the old names of the files that have moved.
An old name goes only if it is the same inode as the new one, and the move has been synced. So a backup that someone copied into `data`, beside `renewed`, is never erased.

**Cost.** One more listing of the folder at each start, and a sync of it once it has been renewed.

**Tests.** `FileSystem.WhatACrashLeftOfARenewalWithinIsRemovedAtTheNextStart` fails without it, and `ADraftThatCannotBeRemovedDoesNotPreventARenewalWithin` covers the numbering. The trial's script no longer shows the bug on ext4.
