# WIRE-6: one `--try-again` made two attempts

**Found by** the trials of wallet groups and of the wallet.

**How it showed.** The command's answer was lost, the bank returned the new payment, and the command's next try made a third.

**Cause.** Commands sent `try_again` with no `after_receipt`.

**Fix.** Before its first try a command reads the wallet's newest receipt, and sends that as `after_receipt` every time. The auction's routes and the page's decisions take it too.

**Cost.** One more call for each such command.

**Tests.** `test_one_command_tries_again_once_though_its_answer_is_lost` in `tests/api/wiring_test.py`. The group trial's script loses the first connection's answer, which is now that read, so it cannot stage its case as it is. It passes when it loses the second.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the command sends no `after_receipt`.
