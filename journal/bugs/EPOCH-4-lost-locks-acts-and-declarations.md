# EPOCH-4: lost locks, acts and declarations were listed nowhere

**Found by** the tester of recoveries, and the tester who followed up its leads.

**How it showed.** A recovery undid a lock and a suspension, every wallet said that nothing was lost, and the leaked seed drew. A restore's declaration was lost too, so the replaced wallet served a removed clerk again. An act ended an enacted removal of a validator, and said that nothing was lost.

**Cause.** The wallet held only requests and transfers against the recovered ledger. It made a new mark, but a plain one.

**Fix.** `Deeds` notes the member's lock and, at a bank, each act that it reads. Those that the new epoch lacks are listed as `lock` and `act`, and stop the wallet until they are confirmed. A store remembers its declaration, and makes it again if it does not find it. An act names the validators whose removal or addition it ends, and the banks sign that.

**Cost.** One row for each act at a bank. A lost act now needs a confirmation at every bank that had read it. The wallet does not lock again by itself, so the seed works until its member does. What a store read or declared under 0.5 is not noted.

**Tests.** `ALostActIsListedAtTheBanksAndALostLockAtItsMember` and `ARestoredStoreDeclaresAgainThatItReplacesTheOldOne`, which were seen to fail without the fix. `SaysThatItKeepsAValidatorWhoseRemovalWasEnacted` needs a new field, so only its script was seen to fail.

**The tester of the fix** reran the scripts of this row, which pass, and tried no other form of it.
