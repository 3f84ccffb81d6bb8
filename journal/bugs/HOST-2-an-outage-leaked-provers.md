# HOST-2: a short outage stopped a host for good

**Found by** the tester of load.

**How it showed.** A firm awarded 16 auctions to one bank while the relay was away for five seconds. Eight awards, and every later request of every member, stayed pending. `provers_busy` stayed at its most, and the host said `ready`.

**Cause.** A wallet took one of the host's cores before it drafted, and gave it back by a call at the end of the proof. A draft with no hint counter left is parked and never proved, so nobody made that call.

**Fix.** `take_core` gives a handle, which goes with the building and the proof. The core is free when the handle goes, on whatever path. A turn that is on its way to a wallet is such a handle too. `free_core` is gone.

**Cost.** Two small allocations for each draft. It was not measured.

**Test.** `test_an_outage_costs_it_none_of_its_provers` in `host_faults_test`, which was seen to fail on 0.5.

**Its script** counts the pending awards as soon as the neighbour's draw has an answer, which used to take the whole minute. That draw now gets the first free core, so the script still sees awards under way. With a wait added, they had all committed two seconds later, and it passed.

**The tester of the fix** agrees that the script is outdated. To pass it, a host would have to hold the neighbour's draw until all the firm's awards were proved, against HOST-5.
The project's test is stricter: it needs the draw and all 16 awards to commit, and then every prover to be free. The two altered tests in `fair_cores_test.cpp` keep their checks, and only hold handles now.
