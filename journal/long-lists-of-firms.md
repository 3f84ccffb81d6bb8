# One vote admits a long list, and lists do not void each other

## The problem

A host brings hundreds of firms at a time. A posted proposal could take 16 posts of 848 bytes, which is about 150 names, and each post waited for
the one before it. Any admission also voided every other, so two hosts' lists made 200 banks vote three times.

## Getting the list to the banks

| Option | For | Against |
| --- | --- | --- |
| Post only the list's hash | It takes one post | Somebody must carry the file to every bank |
| Let a post have a transcript of 32 KB | 2,000 firms take 7 proofs | Transactions would have two sizes, which every relay's and validator's limits assume they have not |
| **255 slots in place of 64, and as many posts at once as the bank has cores** | Validators do not change | 2,000 firms take up to 239 proofs, which is 8 rounds on 32 cores. A bank can hold 228 KB of the public state, where it held 57 |

Only the last was built. The act has each name in its proposal and in its records, so its title now names only the first and last of a long list.
With that, 2,000 firms with names of 30 bytes fit both the slots and an act of 512 KiB.

## Not voiding

Banks sign a script that has the newcomers' ids and the registry's new root. Another admission changes both, so the signatures cannot survive it.

| Option | Why not |
| --- | --- |
| Banks sign the proposal, and whoever enacts it attaches the script | Validators know no contract, so they could not check the script. One member could stop every wallet |
| A query with which validators append to a tree | The id is inside the hashed record, so every leaf would change. Each lock and suspension would also have to mend the validators' frontier |
| A list names the one that it follows | One list that the banks refuse would void all those behind it |
| Each bank signs the list for every order of the open ones | That grows as a factorial |

What can survive is the approver's decision, which was about the list and never about the ids. So such a proposal stays open, and a wallet that posted
its bank's signature reviews the list again and signs the new act by itself. The ledger's rules are as they were: a majority has signed the very script that runs.

- Only lists of exporters are exempt, and only from each other. A lock, a suspension, a new key or a new bank still voids them, and a list closes when one of its firms is admitted by another.
- The wallet goes by a table in its own store, and not by the posts in its slots. A thief who had the bank's earlier key could have made those.
- A wallet that is restored from its seed has no such table, so its approver signs again.
- A list that the banks do not want keeps its bank's slots until it expires. Another bank can post meanwhile.

`tests/consortium/admissions_test.py` posts lists of 2,000, 500 and 2 firms, and passes the first two in the other order than they were first signed.
