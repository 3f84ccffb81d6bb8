# LAG-18: a wallet keeps asking the near validators whose disks are full

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** Nobody lied. Three of seven validators were next to the relay, and below `disk_reserve_mib`. The other four were 80 ms further, and the wallet was 100 ms from the relay. The status said that the cluster can commit and that three more may fail. With a draw every 1.5 s, none committed for 47 s, which was until the draws had stopped. In a second run the longest wait was 22 s. With those three validators stopped, no draw took over 0.3 s. A wallet 10 ms from the relay was not held up, nor was one with two such validators of five. With seven of fifteen, a wallet 20 ms from the relay waited 20 s.

**Cause.** A validator with a full disk answers Confirms, so `ValidatorPicker::choose` goes on ranking it as quick. After `busy` it is avoided for only 300 ms. `RetryTimes::busy_delay` allows two retries at once and then pauses for the call's age, by which time the first of the three is chosen again. Each new request's Confirm keeps them in the wallet's memory. Only `unavailable` makes the time of avoidance grow.

**Test.** `bug_LAG_18_*` has real processes, and is expected to fail.
