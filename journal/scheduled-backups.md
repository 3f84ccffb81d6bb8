# Backups on a schedule

**Decision:** whole copies of the encrypted store, made on the wallet's own disk and then copied to a
mounted folder.

## The problem

A party with one machine loses its clerks, approvals and unanswered requests with its disk. A backup
needed an operator to call for it and move it, nothing showed its age, and the store passed through memory whole.

## Options

Only the last was built; the others were reasoned.

| Option | Why not |
| --- | --- |
| A timer that runs the backup command | It needs an administrator's token on disk, and the wallet could not show the age of what reached the second place |
| Sending each write to the second place | That is a [group](../docs/integrators/wallet-group.md) without the failover. Either clerks wait for the second place, or writes can still be lost |
| An object store's API | A client and credentials to keep, when every such store can be mounted |
| Copying the store straight to the second place | Checkpoints pause while it is read, so a hung mount would grow the write-ahead log until the disk was full. SQLite would also have to open the copy there to mark it |
| **A local copy, then a plain copy on a thread of its own** | It needs room for a second store, which is checked first |

Whole copies cost more than increments, but each restores alone, by the same steps as a backup made by hand.

## What could destroy the good backups

Keeping only the newest few is the dangerous part. A wallet that is rebuilt from its seed starts
empty, and would soon have pushed out every backup that held its clerks. So a restored wallet makes none
until it is confirmed. Two wallets may share a folder, so each counts and removes only backups with its own
sealed seed.
