# GUARD-15: a member's own lock left proposals open, and a later release's post vanished

**Found by** the trial of the known limits.

**A lock.** The manual says that a member that locks itself voids the proposals about members. It voided only their signatures, so one stayed on the agenda and was enacted once it was signed again. Only acts raise the version
that a proposal names, and a proposal's layout cannot grow without stopping every wallet of 0.3.

A proposal's id is now 30 random bits and 23 that hold the number of locked members under a pad. Only an act ends a lock, so a proposal with a lower number than today's is from before a lock. Wallets drop it from the agenda, call it `voided`,
and refuse to sign or enact it. Rebuilding a committed act ignores this, since banks of 0.3 may enact such a proposal. A proposal that 0.3 drafted stays open as it did, apart from a chance of one in eight million for each locked member.
Remembering the lock in a listener was the other way, and could not tell a proposal that comes as a file.

**A later post.** A post that did not decode was passed over, and its slot taken for free. The agenda now names its bank in `later_posts_by`, in the command and on the page, also for a proposal of a kind that this release lacks.
A slot with a later version is overwritten only when no other is free. The wallet does not stop, or one bank could stop them all.

**Tests.** `Agenda.AMembersOwnLockVoidsEarlierProposalsAboutMembersAndNoOthers` and `Agenda.NamesABankWhosePostOnlyALaterReleaseReadsAndKeepsThatPost`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Each test fails without its half of the fix.
