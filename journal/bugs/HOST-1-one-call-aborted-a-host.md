# HOST-1: one call aborted a whole host

**Found by** the testers of loans, of guards, of files and of hosts.

**How it showed.** The process aborted, with every member's wallet, after any of these:

| The call | Cause | Fix |
| --- | --- | --- |
| A payback with a long loan id | The parser took a position that details cannot hold, and a later step unpacked them | The parser refuses an id, and also a charge, that does not pack |
| A draw-and-pay with the `Pledger-Call` of an earlier payment | The header made the call pass for a second try, so no draw was entered | The listener drops that header. Only a group's forwarder, which sends the same bytes again, adds it |
| `revoke` during `invite` | The links were looked up after the lock had gone | They come from the map that the change made |
| The preview of a monthly export | A check in the reader of sheets | The reader has a fix of its own |

**The kind.** Nothing in a host caught, and wallets have hundreds of places that assert. Now [a mistake closes only its wallet](../containing-mistakes.md).
One in work that changes nothing, such as reading a file, answers 500 `internal`, also at a lone wallet. So does one in an operator's call.

**Cost.** Each task of a hosted wallet takes one more allocation. It was not measured.

**Tests.** `Details.WhatCouldNotBePackedIsRefusedWhereItIsRead`, and in `host_faults_test` the tests of a call id that is used twice and of firms that are revoked during an upload. All three were seen to fail on 0.5.
`Hosting.AMistakeHalfwayThroughAChangeSavesNoneOfItAndClosesOnlyThatWallet` and `HostingProperty.AWalletThatThrowsAtRandomLosesNothingSavedAndStopsNoNeighbour` abort if the wallet's loop does not catch.
`Mistakes.OneInWorkSuchAsReadingAFileFailsOnlyItsCall` does if nothing catches on the worker.

The fuzzers missed all of these. [They now keep state](../fuzzers-that-keep-state.md).
