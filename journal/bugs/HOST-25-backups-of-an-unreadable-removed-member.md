# HOST-25: the backups of a member that was removed with an unreadable seed stay in use

**Fixed. Found by** the tester of the fix of [HOST-19](HOST-19-a-revoke-that-is-cut-short.md).

**How it showed.** The operator removed a member whose seed file was damaged, and gave its label to another at once. The new member never got a backup, since the folder had "another seed than this member". `host restore` then rebuilt it from its seed, with no clerks.
A host that was lost before it had set the old backups aside came back with the removed member.

**Cause.** Such a removal is recorded by its label and time. Only one of the three places that judge a backup knew that.

**Fix.** A restore, and the round that sets backups aside, now heed those removals too. A backup with the seed of the label's present wallet is never taken for a removed one's, since the clock may have been set back.

**Cost.** A rebuild knows no present wallet. If the clock was ahead at such a removal, and the label's next member has no backup with a later time, a rebuild leaves that member out. Its backups are set aside, and not deleted.

**Tests.** Both `bug_HOST_25_*` failed before.
