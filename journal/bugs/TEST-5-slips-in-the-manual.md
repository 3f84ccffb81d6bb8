# TEST-5: slips in the manual

**Found by** listing the promises, and by the trial that followed the manual as a user.

| Slip | Now |
| --- | --- |
| The README's headline did not say that it was measured before a slowdown | It names its commit |
| docs/governance.md said that a majority cannot read amounts, and then how it can after a notice | The first sentence has the notice |
| docs/founding.md said that nobody holds another's secrets, though the office makes certificates' keys | It says which secrets |
| docs/clerks.md gave withdrawing to the role `enter`, and the API to `view` | Both say `view`, as the code does |
| docs/wallet.md said that a wallet takes nothing while it catches up, though it takes sign-ins and changes of clerks | It speaks of figures and requests |
| `/readyz` could say `locked`, which its table lacked. The small exporter's first command needs `pledger-lab` | Both are listed |
| The packaged manual had dead links and no index | The package keeps the source's layout, with the README and every file that a page links to |

**Test.** `Package.AnInstalledBuildRunsTheDemo` follows every link of the installed manual, and fails with the old layout: on release 0.3 the second reading got "CHANGELOG.md has a dead link to docs/api.md". No test covers the other slips.
