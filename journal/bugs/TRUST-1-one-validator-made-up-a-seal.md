# TRUST-1: one validator made all others store a seal that it had made up

**Found by** a review of the server side.

**How it showed.** On the in-memory cluster, one follower claimed to lead with a log that began far ahead, and answered the others' requests with a seal of its own.
All 59 stored and served it. It had a transaction with no proof that spent a nullifier again, and a new majority of governors. Another run reversed a confirmed commit.

**Cause.** A fetched seal was checked only for following the one before. Its second opinion could be the leader's, and nobody checked that the leader had been elected.

**Fix.** [Certificates](../certificates.md). [Signed votes](../signed-votes.md) stop a follower by themselves, but not an elected leader.

**Tests.** `As/LyingPeer.*`. With the check against the certificate taken out, both attacks succeed for the leader.
