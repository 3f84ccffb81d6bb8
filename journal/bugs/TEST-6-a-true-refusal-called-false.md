# TEST-6: the simulator called a true refusal false

**Found by** a run of fresh seeds, in about one of 10,000.

**How it showed.** `refusal_is_true` failed for a bank's own release of a cut. The bank had 37.35 of room in the seed's units, and the cut was 6.42.

**Cause.** Of that room, 31.86 had come from a release above a line, and the bank had to return it. The wallet rightly left it alone, and released the cut later.
The model dropped the whole reserve for a release within a cut, although its own comment says that what is reserved counts only for the request that gives it back.

**Wrong guess.** I first took it for a stale share of the reserve in the planner. Printing the planner's sums beside the model's showed that they differed by just that room.

**Fix.** The model keeps the room that must be returned. It is unchanged where there is none, and the product is unchanged.

**Test.** The seed passes with the change and fails without it. It is not pinned, since any change to the system gives a seed another story.
