# LOAD-2: a crowd that connects together slows the relays for calls

**Found by** [runs on 60 machines](../own-feeds-on-sixty-machines.md#a-second-round), before release 0.3.

**How it showed.** While 9,120 readers connected or left together, the clerks' wait had a p99 of 1.87 to 2.65 s in place of 1.2. When 300 wallets restarted, the others' wait rose by 1 to 12%, and their own was up to 36 s. Every answer was right.

**Cause.** Each wallet pings every relay for calls, so each such relay shakes hands with all of them.
So the changelog's claim that wallets which restart together do not delay exporters holds for the feed, and not for calls.

**Since 0.5** a wallet [keeps only three relays](../relays-for-a-crowd.md).

**Why it has no test.** It is slowness with right answers, and comes from the CPU time of TLS handshakes on full machines. Virtual time has neither, so a test would have to time real work.
