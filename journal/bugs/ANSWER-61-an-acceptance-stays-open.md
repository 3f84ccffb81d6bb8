# ANSWER-61: an acceptance stays open in the judge's model

**Open, and not traced.** `judge_sim_tiny 38015753` ends with an acceptance that is open and follows no approval. That was one of about 7,000 histories with tiny limits on floods and slices. None with the real limits has shown it.

**Test.** None yet.
