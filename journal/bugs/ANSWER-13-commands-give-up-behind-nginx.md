# ANSWER-13: behind nginx, a command gives up when the wallet restarts

**Fixed. Found by** the tester of clients, on release 0.5.

**How it showed.** A bank's wallet was restarted behind the manual's nginx while `wallet accept` waited. The command printed "the answer is not a wallet's" and exited 1, which tells the clerk not to wire. The acceptance then committed with `wire.by: you`, so nobody wires unless she asks again.

**Cause.** `read_response` in `api_client.cpp` turns the proxy's 502 into `bad_response`, which `is_passing` does not count as a fault that may pass. Every command that enters a request shares this.

**Fix.** A 5xx that is not a wallet's is `bad_gateway`, which may pass and leaves doubt, so the command sends the call again. A command that has only read so far gives up after ten seconds, as it does with no proxy.

**Cost.** Behind a proxy, a command that enters a request waits for as long as the wallet is down, since a 502 does not say whether the call arrived.

**Tests.** `bug_ANSWER_13_*` and `ApiClient.ReportsAProxysErrorAsNotAWallets`. The second used to expect `bad_response` for a 502. It now expects that for a 404, and the new code for a 502.

**The tester of the fix.** The fix was read, and no proxy was staged. The client's test now expects `bad_gateway` for a 502, and keeps `bad_response` for a 404, so it is as strict.
