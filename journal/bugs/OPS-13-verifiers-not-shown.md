# OPS-13: founders agreed to a single verifier without seeing it

**Found by** the runbook trial.

**How it showed.** A draft with `--verifiers 1` printed just as the default does.

**Cause.** The summary left that term out.

**Fix.** `draft`, `open` and `assemble` say how many operators check each proof, and what follows if it is one.

**Tests.** `test_a_founder_sees_how_many_operators_check_a_proof` failed before.
