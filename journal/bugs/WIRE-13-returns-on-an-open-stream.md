# WIRE-13: the manual's filter never saw a return on an open stream

**Found by** the trial that followed the manual.

**How it showed.** A program that kept the events open looked for `undone` on its payment's event, as the manual said, and never saw it.

**Cause.** An event is sent once, before the bank decides. The manual's example worked only because it read from the start each time.

**Fix.** The step was wrong. The manual now selects the received `return`, whose `payment` has the reference and status, and says that an entry is as of its sending.

**Not chosen.** `undone` on the return's event would say that the return was undone. Sending the payment's event again would break the order of sequence numbers by which a stream resumes.

**Tests.** `test_the_event_that_the_manual_names_shows_a_return_on_an_open_stream` in `tests/api/wiring_test.py` takes the filter from the manual. The trial's script looks for `undone`, so it still fails.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails with the old filter in the manual.
