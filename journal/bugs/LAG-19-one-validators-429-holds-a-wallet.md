# LAG-19: one validator's status 429 holds a wallet's transactions

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** A proxy before one of three validators answered each transaction with 429, and passed on all else. The others were 40 ms further from the relays. One draw took 16 s, and the next was still pending after 40 s, when the liar had been asked 90 times. With 503 in place of 429, the wallet left it and went on committing.

**Cause.** The relay passes a validator's status on as its own, in `reply_of`. `Client::on_response` takes 429 for the relay's limit, and so holds nothing against the validator. That stays the quickest, since it answers Confirms, and gets every retry.

**Fix.** The rule of [LAG-18](LAG-18-a-wallet-keeps-asking-full-validators.md) covers every status. A relay also turns a validator's 403 or 429 into its own 503, so that no wallet is told that it is barred or past its limit.

**Test.** `bug_LAG_19_*` has real processes, and failed before the fix.

**The tester of the fix** had a relay get 429 or 503 for one transaction in twenty, in the runs of [LAG-18](LAG-18-a-wallet-keeps-asking-full-validators.md), and found nothing. The staged test only lost its mark.
