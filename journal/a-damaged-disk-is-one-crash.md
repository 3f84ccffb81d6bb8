# A damaged disk is one crash

## The problem

A file whose inode is damaged cannot be opened, renamed or removed. To go on without an operator, release 0.4 linked all other files into a new folder and swapped it in ([CORE-3](bugs/CORE-3-a-damaged-inode.md)).
That took about 280 lines, and brought faults of its own: [NODE-31](bugs/NODE-31-a-draft-that-a-crash-left.md), [NODE-32](bugs/NODE-32-the-operators-files-moved-too.md), [NODE-50](bugs/NODE-50-a-dated-file-that-moved.md) and [STORE-12](bugs/STORE-12-a-look-that-ended-all-writing.md).
It also failed where it was most needed. With `errors=remount-ro` nothing can be written once the damage is met, and with `fs.protected_hardlinks`, which Debian sets, a file of root's in the folder cannot be linked.

## The choice

The renewal is gone. Opening a folder looks at the inodes of the store's own files, and fails with the file's name and the runbook's step. The validator or member is then down, which the promise covers, and it fetches what `fsck` clears.
The file system needed `fsck` after a renewal too, so the operator's work is the same, and only more urgent. A folder that 0.4 renewed within still opens.

| Not chosen, and not built | Why not |
| --- | --- |
| Copy the files that cannot be linked | It mends one of the two failures, and adds a third way to renew |
| Look at no inode, and fail when a file is used | A file that only has to be removed later would leave the validator half working |
| Look at every inode | An operator's own damaged file would turn the disk read-only |

## The read-back of a sync

It could be off with no sign in three ways.

| Way | Now |
| --- | --- |
| The second descriptor could not be opened, as with too many files | Opening the file fails |
| The read failed, or came back short | The sync fails. Nobody is told that a block is saved which cannot be read |
| The file system refuses `O_DIRECT`, or takes it and uses the page cache | `STATX_DIOALIGN` shows that. It is logged once, and is `checks_syncs` in the status and the metrics |

Refusing to run in the third case would shut out file systems that are sound on a disk which is not thin. Dropping the cached pages instead is only a hint to the kernel, and so would be one more check that can be off in silence.
The third case is tested on tmpfs. ext4 with `data=journal` was not run.

## A joiner that reaches nobody

It took silence for the answer that no act had admitted it, and exited. It now says that nobody answers, with one address and its error, and keeps trying.
