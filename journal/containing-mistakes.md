# A hosted wallet's mistake closes only that wallet

**The problem.** Testers found four ways for one call to abort a host ([HOST-1](bugs/HOST-1-one-call-aborted-a-host.md)). Wallets and contracts have about 480 lines that can throw or assert, so there will be a fifth.

**The options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| Catch in the router, and answer 500 | The store would later save the half of the change that came before the throw |
| A process for each wallet | It also contains a wild pointer, but loses the shared reading, threads and memory that a host is for |
| Wrap each port of a wallet | The transport has eleven methods, and the relays' shared state and the window of mail call back by other ways |
| Give each wallet a loop that catches | Chosen |

**The design.** `attempt` runs work with `PLEDGER_CHECK` throwing. A `Bulkhead` is a loop that runs each task so, and after one failure runs none. The lane then destroys the wallet.
That is the path of a kill, which every wallet is already tested for. A store closes a batch only in a task of its own, so it needs no change to save nothing more.
Workers run inside the same loop's `contain`, and so do the five places where something shared calls a wallet back. The mailroom is outside, and still aborts.

**What is easy to get wrong.**
- The first wallet on a thread used to lend its loop to the relays' shared state. Its mistake would have stopped the neighbours' timers, so the lane now makes that state.
- Only the outermost `contain` may catch. Otherwise the rest of a task goes on from a half-made change.
- Work that fails on a worker still holds callbacks for the loop. They are sent there to be destroyed.
- An exception's text may quote a private value, so the log has only its type.

**What it does not contain.** A wild pointer, a throw in a destructor, and an endless loop.
