# STALL-15: a member stayed shut out after a wrong clock or an old image

**Found by** the trial of the operator's tools and the trial of the known bugs.

**How it showed.** A member that started under a wrong clock never rejoined. One that was put back from before both others were replaced stopped the whole group.

**Cause.** The member dated its own certificate by its clock at the start. The old image knew neither of the others' keys, and rosters travelled only over links.

**Fix.** The certificate has its authority's dates. A member with no link asks the others for the roster, at the clerks' addresses that it knows. The answer is encrypted under the group's key.

**Tried.** Pushing the roster to the member would also work after both others have moved, but would let anyone with a replaced machine's seed offer a roster to a member as it starts.

**Cost.** If both others have new addresses, the member must still be replaced.

**Tests.** `test_the_clock_at_a_members_start_does_not_shut_it_out` and `test_an_image_from_before_two_replacements_rejoins` failed before.
The trial's script for the clock passed 22 of 24 runs. In the failure whose log was read, TLS worked but the member's timers had stopped. Asio asks for "at once" with an absolute time of 1 ns,
and `strace` of a small program showed that libfaketime moves such a timer 20 years ahead. That is the likely cause, and a real clock cannot do it.
