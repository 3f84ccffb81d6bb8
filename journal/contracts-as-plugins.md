# A contract is one folder

## The problem

The service named the pool or the auction in its context, its views, its history filter, its JSON
helpers and its list of routes, and the command line in three more places. A third contract would
have edited 12 shared files. The auction showed where that leads: it had a path of its own to the
ledger, which passed by approvals and left no history.

## Options

| Option | For | Against |
| --- | --- | --- |
| Each contract has its own routes for everything, over shared helpers | Each API can look as it likes | Approvals, history and events would again depend on each author remembering them |
| One generic request, with `details` that the contract turns to and from JSON | A contract gets entry, approval, history and events with no route at all | The rule on approvals needs one `amount` from every request. The auction gives the face value |
| Contracts register themselves from static initialisers | No list | The linker drops an unreferenced object of a static library, so a contract would vanish without a word. The order would be the linker's |
| A list in CMake that generates C++ | One line | A reader who looks for the list in the source does not find it |
| A list of macro calls, which C++ includes and CMake reads | One line, in the source | A macro |

We chose the generic request and the list of macro calls. A plugin may still add routes, and the
auction keeps its released ones on top of the shared desk. The pledge was the test of the design: its
plugin has one function, and outside its folder it needed the line in the list, and its operation's name
in the API's description.

## What did not fit

- Governance and disclosure are no contracts, but they read the pool's state. Left in the service, they would
  have pulled the pool back in. They are plugins too, with no part in the wallet.
- Every entry of the released API has the pool's `change` and `balances`. So every plugin sees every
  entry, and the pool adds those two to an auction's entries as well. Statements leave such entries out.
- The plan was to keep imports in the service. But a row is a request of the pool, and the reader of
  spreadsheets knows its operations, so they went to the pool's folder.

## One JSON reader

The API's reader collected the first fault and refused unknown names. The documents' reader threw, and
let unknown names pass. We kept the first, since nothing else in the program throws for bad input. It gained
a second way to end, which allows unknown names, because released documents may carry them.
