# GUARD-3: the posted signature of a bank that had locked itself still counted

**Found by** the trial of admitted faults, by the runbook's first step for a leaked seed.

**How it showed.** After the lock, one more bank of three froze the pool with the locked bank's posted signature.

**Cause.** The agenda asked only whether the signer was a governor. A member's own lock cannot change that field, which only an act may write.

**Fix.** The agenda counts no signature of a locked bank, whoever posted it. Enacting from the agenda uses the same list.

**What is left.** Validators still take that bank's signature in an act that is put together from files, until the banks lock it too. The manual has always said that a bank which locks itself keeps its vote until then.
It must: of two banks, the other could never give it a new key alone.

**Test.** `Agenda.ASignatureLapsesWhenItsBankLocksItself` failed before.
