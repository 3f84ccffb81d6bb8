# HOST-30: a short stall passed for a death

**Fixed. Found by** `host_group_test`, which failed once in CI, with no output kept.

**How it showed.** Four sanitized copies on four cores of a busy machine all passed. So we stopped random processes of each test's cluster for up to 1.5 s, every second or two. All five copies then failed, most of them in several tests. A later sanitized run under load failed in the same way as one of these, with `no_answer`.

| Cause | Whose fault | Now |
| --- | --- | --- |
| A command dropped its call when one probe of the member took 0.5 s. `pledger host add` then left the operator in doubt, and lost the new login | The system's | A call that will not be sent again bears 8 s more |
| A host changed its leader after 350 ms of silence, though that costs every member seconds | The system's | Its timeouts are twice a wallet's |
| A clerk got `catching_up` if its wallet took over a second to open | The system's | It waits up to 8 s, unless the ledger is out of reach or the wallet has a fault |
| An election can come at any moment, and the test took `no_leader` and `no_answer` for failures | The test's | Its clients send a call again, as the manual says |
| It asked that the term stay the same while a damaged store was copied | The test's | Nobody may resign, and a member now logs why it gave up the lead. If an election comes all the same, the case is staged again, and three in a row fail it. With no election the neighbour must be served at its first try |
| It looked for a leader that was ready after stopping the relays, and moved the backup folder while a backup could make it again | The test's. Both were only read | It does neither |

The same stalls then passed in four copies of five. The fifth had taken the former leader for a follower, which is mended too.

On the way we found that a client which sends many calls over one connection stayed with a paused member for seconds, since that machine still acknowledged each new call. Those bytes no longer count as progress. Only the benchmark has such a client, and this has no test.

**Test.** `AStalledMember.KeepsACallThatNobodyWillSendAgain`. `Hosting.AClerkWaitsForAWalletThatOnlyASlowDisk…` has the longer wait. The longer timeouts have none.

A second reader found our first change of the test too weak, since it also excused a leader that hung, and a neighbour that was turned away. Excusing an election only if the test's own thread saw a stall would have missed a stall of one process.

**In 0.8** the case of the damaged store has one try again, and the term must stay the same. The test's clients send a call again only if the term has changed: since the group was last whole for `no_leader` and `no_answer`, and since the case began for `catching_up`.
