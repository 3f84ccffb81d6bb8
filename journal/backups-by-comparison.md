# A host judges its backups by what is in the folder

**The problem.** A host believed its own flags, so a new or returning disk made them false ([HOST-3](bugs/HOST-3-backups-that-were-not-there.md)).

**The options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| Back every member up in each interval, as a lone wallet does | It wakes thousands of quiet wallets every 15 minutes |
| Look for members with no backup | It misses a disk that returns with old ones |
| Name each disk, and start over when the name changes | It misses damage, a deleted folder and a disk that was put back |
| Remember the name of each member's last backup, and keep looking for it | Chosen |

**The design.** One queue serves looks and backups. A look that finds the named backup last and whole, with no change since, makes the member level at that instant. So does a backup.
The lag is the age of the oldest such instant, so a hung or missing folder raises it with no code of its own. A backup is read in full unless its file looks as it did at a full reading in the last day.

**Restored wallets** must not push good backups out. But one that is in no backup is lost with the host. So it makes one exactly when the folder lacks the backup that its store came from, and any later one.

**Removals.** The first idea was to set aside every folder that the host has no member for. A host that is an old image would do that to the only copies of its newer members' seeds.
So removals are recorded, by the sealed seed's bytes. A backup with a seed that is neither the member's nor removed stops that member's backups with an alert, and stays where it is.

**Two hosts.** A random owner's token in the folder would lock the successor out of a spare disk that still had the old token. The time of the rebuild orders them instead.
At first the successor wrote it when it started, so a rehearsal locked the live host out. Now it only reads the folder until a member confirms, or its invitations or members change, as a restored wallet [declares itself](declared-succession.md) only at a clerk's change.
An option for rehearsals would have been forgotten. The cost is that a true successor replaces no damaged backup before then, and raises `backup_failing` if it meets one.
