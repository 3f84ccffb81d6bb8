# VOTE-5: news about another firm voids a vote to lock or suspend

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** A lock of one exporter had two of its three signatures. The admission of another exporter voided it, and so did another exporter's locking itself. The manual says that a proposal lapses only by an act about the same thing.

**Cause, from reading.** `subjects_of` in `consortium/versions.cpp` takes all members for one subject. With 40 banks, a lock must therefore collect 21 signatures between any two admissions.

**Test.** `OpenBugOfVotes.AnAdmissionVoidsNoVoteToLockAnotherMember` is expected to fail.
