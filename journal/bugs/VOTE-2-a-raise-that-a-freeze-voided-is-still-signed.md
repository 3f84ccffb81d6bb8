# VOTE-2: a raise that a freeze has voided is still reviewed and signed

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** The pool was frozen and reopened while a raise collected its signatures. The raise was signed as good, and then got `act_refused`, with advice about shares that did add up.

**Cause, from reading.** A freeze changes the pool's terms, on which a raise's openings rest. `check_still_holds` in `consortium/governance.cpp` tests only the format and the registry's root of an opening.

**Test.** `OpenBugOfVotes.ARaiseThatAFreezeHasVoidedIsNotSigned` is expected to fail.
