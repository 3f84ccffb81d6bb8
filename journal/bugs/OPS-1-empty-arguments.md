# OPS-1: an unset variable was taken for a count of 0

**Found by** the runbook trial.

**How it showed.** `max-old-disks "$OLD_DISKS"` with the variable unset declared that no disk was old, which can lose commits. `group replace --member ""` shut out member 0 in the same way.

**Cause.** CLI11 turns an empty argument into its type's default. It also reads `010` as eight. The manual's blocks were lists of separate lines, so an operator's shell went on after a failure, while their test ran them under `set -eu`.

**Fix.** The program refuses every empty argument before it parses, and counts take only decimals. That replaces the check in `status`. Each block of the manual is now one `&&` list, which begins by naming its variables.
Steps that could overwrite or delete another machine's keys first compare them.

**Cost.** A script must leave an option out, where it gave it an empty value.

**Tests.** `SlipsTest` in `tests/api/commands_test.py`, and `BlocksTest` in `tests/runbook/blocks_test.py`. Both failed before.
