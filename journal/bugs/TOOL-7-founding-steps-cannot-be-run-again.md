# TOOL-7: four founding steps cannot be run again after an interruption

**Open. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** After a kill or a full disk, `wallet init`, `member keys`, `certificate authority` and `certificate request` refused their own half-made output, though the manual says to go on from that step. `wallet init` was left with no `wallet.toml` at 45 of 78 points of a kill.

**Cause.** Each first writes the file that its guard looks for. `validator keys` writes that file last, and could be run again.

**Fix to try.** Write that file last, or finish from the secret that is there.

**Test.** `bug_TOOL_7_*` in `tests/bugs`, which is expected to fail. It stages what an interrupted `member keys` leaves today, so it suits only the second fix.
