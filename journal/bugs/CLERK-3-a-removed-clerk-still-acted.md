# CLERK-3, and page 5 of SCREEN-1: a removed clerk still acted

**Who found it.** The testers of guards and privacy, of the hub, of outside services, and of the page. The two marked rows were found by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A removed hub's status report still rejected a wire | Each route had to remember to check, and only for a removal | The router gives each call one check of its clerk, role and credentials. Whatever lets a call wait runs it: workers, slices, fresh books, a fresh seal and the hub's intake | `waiting_calls_test.cpp` |
| A namesake got a removed clerk's file of wires | Only names were compared | A file is dated by the audit trail, which also dates removals | `Guards.ANamesakeGetsNoFileOfTheRemovedClerk` |
| Read: a removed clerk's proposal of an account could be approved | Likewise | It lapses | `Guards.AProposalLapsesWithItsClerk` |
| Read: a namesake could withdraw a predecessor's held request | Likewise | It is not hers to withdraw. Nor may she approve it, since she may be the same person | `Guards.ANamesakeNeitherWithdrawsNorApprovesAHeldRequest` |
| A removed clerk's token made it a clerk again | The provider's clock was 45 s ahead | A removal also ends the tokens of the next minute | `Persons.ARemovalAllowsForTheProvidersClock` |
| A withdrawn key let a token in, for ten days | Old keys judged the first use, and the verdict was kept | A call waits for keys that are 10 minutes old, unless a fetch has just failed. A withdrawn key ends the kept verdicts | `Persons.AWithdrawnKeyEndsItsTokens` |
| Page 5: a removed clerk's unsaved draw committed for her namesake | The page kept its queue by name | The session says when a namesake was removed, and the page keeps it by both | `guards_page_test.py` |

An error below 500 says that a call changed nothing. So a call that has entered its request or saved its file still gets its answer, and is told to wire nothing.

**Not done.** A clerk is still a name in requests and tables, and not a type of its own. That would touch every stored request. The audit trail's removals tell namesakes apart instead. Three doors also check for themselves, since they are reached by waits in the wallet that know no call: entering a request, and beginning and saving a file.

**Cost.** One look-up in memory at each resumption. A clerk who comes back waits a minute for a token. An idle wallet's first call with a token waits for the provider's keys. A withdrawal of any key ends open streams that use the provider's tokens, and their clients reconnect.
