# LAG-16: the relays' nearest validator can keep a bank from catching up

**Found by** the tester of the core, before release 0.6.

**How it showed.** A proxy before one of three validators flipped a bit of each detail file. The other two were 80 ms further from both relays. A bank that had missed 24 seals, most of which the relays no longer held, had not caught up after 40 s. The relays had asked the liar 181 times, and each of the others three times. At 40 ms it took 12 s, and with true files under a second.

**Cause.** `OldSeals::on_reply` passes detail files on unchecked, even where it knows their headers, so the relay never learns that a validator's are false. `Roster::choose` takes only the nearest for each new fetch. The wallet refuses the file and asks another relay, which does the same.

**Fix.** The relay already checked a detail file that was wanted again. It now remembers who gave a file that did not pass, and asks other validators first from then on.
Checking before passing a file on was not chosen, since a relay lacks the headers of seals whose scan files a wallet took from another relay.

**Test.** `bug_LAG_16_*` failed first. Its wait went from 10 s to the 40 s that the tester watched, since it can now fail a build on a loaded machine.

**The tester of the fix** only read it. The relay doubts one validator at a time, so two near liars may still take turns, which was not tried. With 40 s in place of 10, the test catches a hang, but would pass the delay of 12 s above.

The fix of [LAG-20](LAG-20-false-summaries-keep-a-light-wallet-behind.md) has since replaced this one, and covers several liars.
