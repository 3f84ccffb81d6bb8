# PEER-21: a refusal that is sealed late hides the next try's commit

**Found by** the tester of the fix of [PEER-13](PEER-13-a-false-position-in-a-verdict-hangs-a-wallet.md), on the real programs.

**How it showed.** The nearest validator called a refusal's transaction committed, and dropped it. The clerk tried again, and that round committed.
Three seconds later the wallet sent the refusal again, and it was sealed. From then on the request showed `refused`, though the money had been drawn.

**Cause.** The book took it that rounds are sealed in order, and kept whichever answer came last. Sending a transaction again broke that order.

**Fix.** A refusal neither replaces nor hides the sealed answer of a later round. A restored wallet reads the rounds by the same rule. The history lists both, in the ledger's order.

**Cost.** Each refusal costs one more read of the store.

**Test.** `FalseVerdict.ARefusalThatIsSealedAfterTheNextTryDoesNotHideIt` failed first.

**The tester of the repair** ran the finder's case once on the real programs, and the request stayed `committed`. A restored wallet's reading of the rounds was not tried.
