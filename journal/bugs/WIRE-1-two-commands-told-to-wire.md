# WIRE-1: `wallet accept` exited 0 for two clerks

**Found by** the trial of wallet groups.

**How it showed.** At two copies of a bank's wallet, both commands printed the same receipt and exited 0 if the loser's answer took over 5 s.

**Cause.** The command asks again every 5 s, and kept the first answer's `repeat: false` for all later ones. It looked at the clerk only for a repeat.

**Fix.** One function in `contracts/pool/api/wiring.cpp` decides who wires, from the caller and the wallet's record, and answers carry that as `wire`. Commands, results and the page only read it, and one function makes every request's exit code.
A command takes a later answer for its own only while the clerk and the time of entry stay the same.

**Not chosen.** Comparing `entered_by` in the command would have left five other places that each guess.

**Cost.** A command exits 1 for any acceptance at a wallet of an earlier release, which sends no `wire`. Two machines with one token are still one clerk.

**Tests.** `test_the_command_fails_for_the_clerk_who_lost_however_long_it_waited` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the command does not read `wire.by`.
