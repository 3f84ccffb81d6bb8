# TOOL-7: four founding steps cannot be run again after an interruption

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** After a kill or a full disk, `wallet init`, `member keys`, `certificate authority` and `certificate request` refused their own half-made output, though the manual says to go on from that step. `wallet init` was left with no `wallet.toml` at 45 of 78 points of a kill.

**Cause.** Each first writes the file that its guard looks for. `validator keys` writes that file last, and could be run again.

**Fix.** A step first writes its last file under a name that ends in `.unfinished`, and renames it at its end. A run that finds that draft goes on with the secret that is there, so none is ever overwritten. `certificate request` just writes its key last.
Finishing from any seed that has no public file was not chosen, since `member keys --replaces` could then offer the leaked seed as the new one.

**Test.** `bug_TOOL_7_*` fails each rename of the four steps in turn, and runs the step again. It failed first. It replaces a test that only removed the public file of a finished run.

**The tester of the fix** killed `wallet init` and `wallet restore` at every second flush, ran the step again, and started the wallet. Each one caught up. The new test is stricter about real interruptions than the one that it replaced, but a folder that 0.5 left half made is still refused.
