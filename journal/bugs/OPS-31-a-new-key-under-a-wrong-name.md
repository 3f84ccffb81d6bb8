# OPS-31: a mistyped name stuck to a member's new key

**Found by** the trial of the operator's tools.

**How it showed.** After a wrong `NAME` or `ROLE`, the block for a leaked seed failed with the same error once that was put right, while the member was locked.

**Cause.** Since OPS-16's fix, the block kept any `new-key.json` that it found.

**Fix.** `member keys --replaces` may be run again on a folder that it made to replace the same key. It keeps the seed, and writes `new-key.json` anew only if the name or the role differs, so the fingerprint that the banks were told stays true. The block has no test of its own any more.
Removing the folder would have been shorter, but a slip in a later run would then destroy a seed whose key had been enacted.

**Test.** `test_a_new_keys_name_and_role_are_put_right_and_its_seed_is_kept` failed before.
