# HOST-3: a host reported backups that were not there

**Found by** the testers of hosts and of what follows a fault, and the reviewer.

**How it showed.** After the backup disk was replaced, or an older one came back, the lag stayed near zero and a rebuild dropped quiet members with their seeds.
One failed read made a rebuild take an older backup in silence. A damaged `invitations.sealed` overwrote its only copy. A member that came with a backup was in none.
An old host that booted for a moment put a revoked seed among a firm's backups. A crash in `restore` left the label with no folder.

**Cause.** Flags on the host's own disk said what was backed up, and files were copied unchecked. A removal left no record, and nothing told two hosts of one seed apart.

**Fix.** [The host compares the folder with what it should hold](../backups-by-comparison.md), and writes its small files there from memory.
`endings.sealed` records each removal and the last rebuild. A restore copies a backup before it checks it, so a failed read is an error. It then swaps the two folders in one step.
The same change lets a host stop while the mount hangs (part of HOST-9), and keeps a revoked wallet ended (two cases of HOST-6).

**Cost.** A few small reads for each member every few minutes. Each newest backup is read once after it is made, once at each start and once a day. A new disk wakes every member, three at a time, and so does the first start after 0.5.

**Tests.** `host_backups_test`. Its seeded test swaps, empties, unmounts, hangs and damages the folder, and compares a rebuild with the host whenever the lag has ended. It and the five stories were seen to fail on 0.5. The story of the old host fails there before its own point, since the lag is already false.

**The tester of the fix** repaired a bug that it had brought: a rehearsed rebuild on the live folder stopped the live host's backups until the operator removed a file there. A rebuilt host now only reads the folder [until somebody changes it](../backups-by-comparison.md).
The operator's `reset-admin` in a rehearsal also sent a mark, so a live member with no transaction took itself for restored and made no backups. That was the rest of HOST-9. An undeclared store now sends none, as was already so for a lone wallet's reset.
The rehearsal in `OtherMachinesTest` was seen to fail without each of the two, and takes the place of HOST-9's expected failure. In the story of the old host a member of the successor now confirms first, and the checks are the same.
