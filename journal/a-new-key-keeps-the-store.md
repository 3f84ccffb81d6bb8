# A new key keeps the store

## The problem

A store is encrypted under its seed, and a wallet with a new seed began with an empty one. It then read the ledger from the member's admission, at 2 kB for each of the ledger's transactions.
After five years at 70 transactions a second that is 23 TB, or three weeks at 100 Mbit/s, for a member that is locked until it ends. The runbook required it after every leaked seed, and after leaving a host.

## The decision

`pledger member carry-store` copies the old store's rows into a store under the new seed, and adds the old viewing key to its keyring. The wallet then reads on with both keys, as one that is restored from the seed does when it comes to that seal.
[The runbook](../docs/operators/runbook.md#moving-to-the-new-seed) has the step.

### What is left behind

A new key exists to cut somebody off, who may have had the wallet's API. So the new store has no clerks, unanswered requests, unfinished files or standing votes. That is the state of a restore from the seed, with the audit trail and the clerks' names in the history besides.

| For unanswered requests | Why not |
| --- | --- |
| Keep them, as a restored backup does | A request that the lock had stopped would commit under the new key |
| Have the administrator confirm each | The wallet lets a request go on if it may be on its way, and a clerk who is added again under the same name would pass for the old one |
| Withdraw them | That uses their references up, and the runbook tells clerks to enter them again |

The tables to leave behind are listed, and not those to carry. A new table that someone forgets to list is then more likely a record that follows from the ledger, whose loss would give wrong answers.
The simulator carries stores with the same list, so it finds a table of open requests that is missing from it.

### An old wallet that has read past the act

It cannot see what banks have sent to the new key since, so its cursor is too far on. The new wallet must apply the seals after the act again, and none before it.

| Option | Why not |
| --- | --- |
| Have the runbook stop the old wallet before the act | A slip would lose grants without a word |
| Stop the old wallet's feed at the act | A bank's old wallet must read on, to give its last share of the total |
| Go back by the undo log | It is capped, and is built around the contracts' forgetting |
| **Leave the old wallet's waypoint before the act** | Chosen. The new wallet reads from there, and pulls its cursor back when it meets the act |

No row after the act is for an earlier key, and none up to it is for the new one, so nothing is applied twice. A replaced wallet that restarts now reads from the act, which is its only cost.
A store whose waypoint is past the act, as release 0.6 leaves it, reads from the admission. It is slow, and right.

The command cannot know that the new key directly follows the old one, since the act may be yet to come. The wallet checks that at the act, and stops if it does not.

### Leaving a host

A hosted store has no waypoint and none of the public state, so on a machine of its own it read from the admission too. A backup that the member downloads now gets the host's head as its waypoint, the tree's newest nodes, and the host's record of proposals and periods.
Only the copy gets them, so the live store and the host's scheduled backups are as they were. A member that moves to another host with a new key still has that host read the ledger, since `pledger host add` cannot carry a store.

### Trust

The new wallet believes the old store, which a thief or a former host may have altered. A restore from the seed believed nothing. The study proposed to check a carried store against the ledger in the background.
That is the 23 TB again, for every member that moves, so it is the member's choice: the check of its own statement does it, and [resumes](disclosures-that-do-not-age.md#readings-that-resume). It covers the history and its balances, and not the tables of loans.

## Measurements

With 100,000 entries on a ledger of 2 million rows, in one run on four shared cores, the store was carried in 3.1 s. The first answer under the new key came 10.3 s after the act, with 0.7 MB of feed at 100 Mbit/s. That includes making the wallet and confirming it.
At 20 million rows (`bench/ten_years.py member 20000000 100000`), in one run on a quiet machine of 32 cores, the store was carried in 1.5 s. The first answer came 4.1 s after the act, with the same 0.7 MB of feed. The old wallet had needed 293 s to read that ledger with no limit on its link.

## Tests

`carried_store_*` have real processes: a full and a light wallet that ran on past the act while a bank sent 52 grants, a store with no waypoint before the act, a new wallet that starts before the act, and a key that the act did not give.
Each that should work then holds its store against a statement from the ledger. `runbook_test` follows the block for a bank. `pledger_sim --archive` carries stores at random moments, among all its faults.
