# ANSWER-17: after a recovery, a later invoice takes the room of one that was wired

**Open. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A borrower had 30,000 of room. It got a payback of 30,000 and repaid it, had 60,000 accepted and wired, got and repaid another payback, and asked for 20,000. A recovery lost all that, and the borrower confirmed three seconds before its bank. The 20,000 committed first, and the wired 60,000 was refused with `no_room`. The bank's acceptance and its second payback stayed pending. If the bank confirms first, all commit. The manual says that members may confirm in any order.

**Cause.** `Replay::take_turn` passes over a step that lacks another member's request, and holds nothing for it. A later step that fits takes the room. Once all that came before the first step is back, it is released and refused. The payback that would free the room waits behind the acceptance of that very payment.

**Fix to try.** Let a later step pass only if it leaves what each waiting step will take.

**Test.** `bug_ANSWER_17_*` in `tests/bugs`, which is expected to fail.
