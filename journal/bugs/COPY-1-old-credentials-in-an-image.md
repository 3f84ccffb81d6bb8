# COPY-1: an old image let ended credentials act

**Fixed,** apart from a removal that never left its disk, for which [no fix exists](../what-one-disk-cannot-know.md).

**Found by** the tester of the operator's tools, the tester of wallets, and the trial of the known bugs.

**How it showed.** An image from before a removal started, and had not caught up. The removed administrator set a colleague's password or token, and drew 90,000 after the restore was confirmed.
A removed clerk read the history. Her request that awaited approval, and the rest of her file, outlasted `--withdraw-requests`. An image of 0.4 that had met a second copy was never noticed at all.

**Cause.** A store cannot know that it is current until it has caught up. Until then it took every change of clerks, and the confirmation covered only pending requests.

**Fix.** Until it has caught up, a store's credentials give nothing, and the confirmation decides on all that they began.

- A change that gives a role or a token, or raises the approval amount, needs a wallet that has caught up, or one that has already ended its old credentials. A password always needs the first, since no confirmation shows it. This replaces the rule that a change by another clerk ends the sparing of `admin`.
- Requests that await approval are early entries like any other. A namesake of a removed clerk no longer vouches for her entries.
- Unfinished files are listed. If the confirmation withdraws one, each remaining row is entered as withdrawn, so it has an outcome on the ledger and can be tried again.
- Only `admin` gets `last-known` before the wallet has caught up.
- A store of 0.4 that had met a copy keeps that release's rule until it has caught up once: a mark of a store that it never met is a sign. Step 4 of the upgrade to 0.5 was wrong, since a restore with `--beside` replaces nothing. It is corrected.

**Not chosen.** Early changes could be taken, and undone if the store proves old. Each kind of change would need its own undoing, and each request the history of the token that entered it.
Making `wallet restore` require `--beside` or `--replace` would break every script that follows the manual to make a second copy.

**Cost.** A wallet that restarts in an outage cannot add a clerk or replace a password or token until the ledger is back. It can still remove or revoke. Its named clerks see no last known balances. The store has two new kinds of row, whose absence means what 0.5 meant.

**Tests.** `OldImageInAnOutage.*` and `OldImageWithAFile.*` in `outage_test.cpp`, of which the six new ones failed before the fix, and `ImageFromBeforeDeclarations.TakesAStoreThatItNeverMetForItsSuccessor`, which did too.

**The tester of the fix** found another form. A removed clerk asked an image for the statement just before it caught up. The call waited for the ledger, which ended her token, and then showed her the deals from after her removal.
A call is authorised only when it arrives. So a read that arrives before the wallet has caught up now gets `catching_up` if a restore comes to light meanwhile, and no call that waits across that moment counts as having fresh books.
A sound caller just sends the call again. `OldImageInAnOutage.ACallThatWaitsWhileItCatchesUpShowsARemovedClerkNothing` failed before that.
The viewing key and the policy on figures were refused to her. She could download a backup, which only the seed opens.

As second reader, that tester found the altered tests in `put_back_test.cpp` and `outage_test.cpp` as strict as they were. The one about taking over `admin` is stricter, since no token is issued at all.

## The second fix

In an outage, an ended token could still read an image's open requests, and an ended `admin` its history. Now [no wallet takes or shows a request before it has caught up](../which-copy-replaces-which.md#catching-up-first).
`Outage.NoRouteOfAnImageShowsARequestToAnEndedToken` tries every route. The stories of early entries keep their checks, on a store that is written as 0.5 left it.

[The model](../which-copy-replaces-which.md#the-model) found that the image of an unused wallet kept its `admin` after a rebuild. An unknown store's mark now ends credentials that are older than it.

A removed approver's consent outlasted the confirmation where `admin` is reset with no restart, as at a group or a host. A restore now ends every consent. `OldImageInAnOutage.ARemovedApproversConsentEndsWithHerToken` failed before that.

A plain `wallet restore` makes a second copy, though its help spoke of a rebuild, so a lost wallet's images kept their clerks. At a terminal it now needs `--beside` or `--replace`, and the manual names both. A script still gets a second copy, as the manual promised.

## What release 0.6 left

**A removal that never reached the ledger.** It is answered 202 with `recorded: false`, and the disk is then put back. [No rule can tell that from a restart](../which-copy-replaces-which.md#what-no-rule-can-do).
Refusing removals in an outage would keep the clerk in for certain. Nor can any rule tell that a wallet beside which a script made a copy was in fact lost.

**The tester of the fix** read the rule of copies and its model, and ran no new history with an image. As second reader: `Unconfirmed.AFileWaitsForTheConfirmation*` now changes the policy before its wait, and gains a check that a trial sends nothing.

## Release 0.7: a script that does not say

A script rebuilt a lost wallet with a plain `wallet restore`, which made a second copy. The lost machine's image then started, and its clerks drew.

| Option | Result |
| --- | --- |
| Refuse a plain `restore` in scripts too | Safe and simple. But it breaks every script that makes a second copy as the manuals of 0.4 and 0.5 said, though nearly all of them do that beside a running wallet |
| Take a plain `restore` for `--replace` | Those scripts would end the tokens of the running wallet |
| A plain `restore` runs beside the wallets that are running, and replaces the others | Chosen |

Such a copy's first declaration has the id `unsaid`, and it then draws an id of its own. A store that reads that declaration before it has first caught up was not running, and counts as restored. Release 0.6 takes it for any other copy's.
This is the one place where the rule depends on more than the ledger's order. If it errs, a sound wallet that was stopped, or asleep at a host, loses its tokens, and nobody is let in. `--beside` and `--replace` mean what they did.

Our first version saved the new id lazily. A copy that was stopped at once and restored then declared `unsaid` again, and ended a sound wallet's tokens. The second test below found that.
It also forgot that the wallet had been running when that reopened after a recovery, which a script of an earlier trial found. A lone wallet now remembers. A group that changes its leader at that moment does not.

**Tests.** `bug_COPY_1_a_wallet_that_a_script_rebuilt_lets_no_clerk_in_at_its_image` fails on 0.6. Its neighbour holds that a running wallet keeps its clerks, also when the copy is confirmed again while it is stopped.
