# ANSWER-12: busy clerks starved at a full limit

**Found by** the tester of a full limit.

**How it showed.** One exporter's clerks kept its limit nearly full, at 150 requests a second and with small grants coming in. The busiest clerks waited 22 to 50 s, at times until the others stopped.

**Causes.** There were two.

- A clerk's requests beyond 64 became rows, which every single request passes. All later ones then became rows too, so that clerk never got back in line. A file could starve in the same way.
- A transaction with a refusal is right only below some balance. Each grant that came during its proof dropped it, with all the proofs behind it. The trace showed the same eight transactions being proved four times over.

**Fix.** `Docket::bring_forward` keeps each clerk's first 64 requests among the single ones, and moves a file's up once 16 transactions have passed its first row.
And a refusal that a dropped proof has delayed is no longer judged again for gains that came after its entry. [Refusals beside grants](../refusals-beside-grants.md) has the design, the figures and what is left.

**Cost.** Such a refusal can stand on the ledger just after a grant that would have covered it, as one that had already been sent always could. A colleague can wait behind 64 requests of each busy clerk.

**Tests.** `FullLimit.NoRequestWaitsLong…`, `FullLimit.ABusyClerkAndAFile…` and the model's `judge_sim --grants` all failed on release 0.5.

**The tester of the fix** ran 20 requests a second for 40 s, with proofs of half a second, on a loaded machine. At a full limit with a file and a grant each second, the longest wait of a single request was 5.8 s. At a full line with up to one return each second it was 5.1 s.
`FullLimit.NoRequestWaitsLong` was eased from four grants a second to one before it landed, so it shows only that rate.

**Large grants.** Draws still piled up without bound beside one grant a second, if each grant covered a draw. Each grant got a transaction at once, so another was always unspent and no refusal was true.
A second try now waits for the seals of the transactions that its refusals rest on, and then spends all the new grants itself (`Judge::is_too_soon`). That can cost the requests in it one turnaround.
`FullLimit.AQueueOfDraws…` and `FullLimit.DrawsDoNotPileUpBesideGrants…` show it. What is left is more than six such grants in a turnaround, which has a test that is expected to fail. [The design](../refusals-beside-grants.md#what-is-left) says why.

**Release 0.7** [gives up lost proofs at once](../giving-up-lost-proofs.md), which shortens the waits beside rare grants. The marked test still has 38 s.

**The tester of the fix.** The fix was read, and no stream of grants was run. The test that lost its mark keeps its limit of 10 seconds. No promise became weaker.
