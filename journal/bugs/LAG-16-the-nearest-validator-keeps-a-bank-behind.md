# LAG-16: the relays' nearest validator can keep a bank from catching up

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** A proxy before one of three validators flipped a bit of each detail file. The other two were 80 ms further from both relays. A bank that had missed 24 seals, most of which the relays no longer held, had not caught up after 40 s. The relays had asked the liar 181 times, and each of the others three times. At 40 ms it took 12 s, and with true files under a second.

**Cause.** `OldSeals::on_reply` passes detail files on unchecked, even where it knows their headers, so the relay never learns that a validator's are false. `Roster::choose` takes only the nearest for each new fetch. The wallet refuses the file and asks another relay, which does the same.

**Fix to try.** Check a detail file against its header before passing it on, and ask another validator if it fails.

**Test.** `bug_LAG_16_*` in `tests/bugs`, which is expected to fail.
