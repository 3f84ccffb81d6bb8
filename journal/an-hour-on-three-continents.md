# An hour on three continents

## The question for many machines

[The rehearsals](rehearsal-at-full-size.md) lasted 12 and 22 minutes. In the longer one, the wallets' memory was still rising at the end, and a validator's disk grew fast enough to fill these machines within an hour.

**Does the ledger keep its p99 through a whole hour at full size, with every answer right? Does memory level off, and does a validator make room on its disk by itself, with default settings?** One machine cannot hold 60 validators, 30,200 wallets and 50 million notes, so the smallest cluster that answers this is the target's own. The run is the case `world-hour`.

Two runs of the case `world` follow, on fresh seeds and the code as it then is. They show how much the figures vary, and what the last changes gained.

Each of those two goes on for three more steps of 72 s, for a fault that one machine cannot play at the full rate. **What do doubled and lossy links from Frankfurt cost at full size? And does a returning region still slow the others?**
