# PEER-10: one witness of a recovery moves the ledger's time

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** Three of five validators survived. A proxy before one of them added one entry to the end of its true log, which closes an empty seal that is dated 50 years ahead. The act said that nothing confirmed is lost, and showed the banks no date. After the recovery, a new draw was dated 2076. An open proposal had expired, and so had a new one to remove the liar. Only a proposal with an `--expires` in 2076 passed. With the true log, dates and proposals were right. The page on consensus says that a minority cannot move the ledger's time forward.

**Cause.** `choose_log` takes the longest log, and one that only extends the others differs from none of them. `replay_log_tail` then replays its entries without the limit on dates that a follower applies. Signing and installing the act check no date either. What the jump does to public notices, period ends and lines that expire was not tried.

**Test.** `bug_PEER_10_*` has real processes, and is expected to fail.
