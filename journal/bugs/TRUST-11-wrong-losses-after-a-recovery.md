# TRUST-11: a wallet's list of lost answers was wrong after a recovery behind a partition

**Fixed.**

Four of nine validators were recovered while the other five went on committing behind a partition. Of five runs, three then lacked draws that had been confirmed and were not listed as lost, and one had a draw too many.

## The cause

The wallet took the recovered ledger for a prefix of the one that it knew, and called an answer lost if its position was past the act's end.
But if the old leader is among the survivors, their log ends in transactions that never committed. The act kept those, at positions that the majority had given to others.

Three more runs compared every draw with the ledger, and all three failed. They had 6, 5 and 4 draws missing and unlisted, two each that were drawn twice, and 0, 2 and 2 at another position than their receipts.

| The wallet's answer | The survivors' log | What happened |
| --- | --- | --- |
| Before the act's end | Lacked it | It was lost, and not listed |
| Past the act's end | Had it | It was listed, and asked again. Its request key had gone with the old roots, so it took effect twice |

Our first guess was to compare the kept seal's hash too. That shows that the histories differ, but not where they part, and it does nothing for a wallet that has only a receipt.

## The fix

- The wallet [looks for each answer in the recovered ledger](../turning-back.md#what-was-lost).
- The act [leaves out the uncertified end of the log](../recovery-act.md#what-is-kept) when a certificate shows that a majority went on, since it was using payments' ids again.

Reading the code for the same kind of fault found two more. A receipt of the old epoch was believed if it came after the wallet had made its list. And a lost payment could be asked again for another member, whom the survivors had admitted under the payee's number.

`pledger wallet recovery` also failed if it met the wallet's restart. It now waits for the wallet, as `pledger wallet draw` does. The port is still closed for that moment.

## Tests

`RivalEnding` has six endings of the log, for a wallet with receipts only and for one that read the rival seals, each with and without crashes. Before the fix, 25 of its 36 cases failed.
`NewEpoch.GivesNoPositionOfAMajorityThatWentOnToAnotherRecord` covers the act, and `test_the_majority_lives_on_behind_a_partition` is no longer skipped.
