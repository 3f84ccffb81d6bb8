# ANSWER-13: behind nginx, a command gives up when the wallet restarts

**Open. Found by** the tester of clients, on release 0.5.

**How it showed.** A bank's wallet was restarted behind the manual's nginx while `wallet accept` waited. The command printed "the answer is not a wallet's" and exited 1, which tells the clerk not to wire. The acceptance then committed with `wire.by: you`, so nobody wires unless she asks again.

**Cause.** `read_response` in `api_client.cpp` turns the proxy's 502 into `bad_response`, which `is_passing` does not count as a fault that may pass. Every command that enters a request shares this.

**Fix to try.** Treat a 5xx that does not come from a wallet as a lost connection, as the API's manual tells programs to.

**Test.** `bug_ANSWER_13_*` in `tests/bugs`, which is expected to fail.
