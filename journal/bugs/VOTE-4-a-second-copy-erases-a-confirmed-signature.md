# VOTE-4: a second copy erases a signature that was confirmed

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** Approvers at two copies of a bank's wallet signed two proposals 0.8 s apart. Both were told that the bank had signed. Six seconds later the first signature was gone, and nothing renewed it.

**Cause, from reading.** Both copies choose the same free slot in `missing_posts`. A post's transcript, in `pool/rules/post.cpp`, does not test what its slot holds. Once `StandingVotes` has seen a signature, it looks again only when the members or the format change.

**Test.** `OpenBugOfVotes.TwoCopiesThatSignAtOnceKeepBothSignatures` is expected to fail.
