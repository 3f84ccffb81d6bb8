# STALL-27: bad sectors in two indexes made a validator wait twice

**Found by** the simulator, with `--validators 4 --seeds 821906`, the only one of 12,000 seeds to fail once [STALL-24](STALL-24-voters-that-do-not-campaign.md) was fixed.

**How it showed.** One validator restarted with bad sectors in two indexes. The others went on committing, but it was not ready twelve seconds later.

**Cause.** It kept silent for five seconds, opened its disk, and mended the seals before its checkpoint. That ends with a second opening, which met the same bad sector and began the five seconds again.

**Fix.** A replica that must mend recent seals never votes, so the silence goes on through it. The next opening still needs to have heard enough peers in the last two seconds.

**Cost.** A new read error in that second opening is not tried again before the file counts as damaged. That still happens only while the others can replace it.

**Test.** `PassingFaults.BadSectorsInTwoIndexesCostOnlyOneWait` failed before, for three of its sixteen ledgers. The seed passes.
Its first form passed without the fix, since a log that keeps only two seals had the validator fetch the rest before the second opening.
