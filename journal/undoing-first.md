# Undoing lost seals first, at hosts too

This is the wallet's part of EPOCH-5. It also records EPOCH-8, EPOCH-39 and HOST-16, which are about what a wallet says after a recovery.

## Going back (EPOCH-5)

In release 0.6, a wallet that had read a lost seal read the whole ledger twice: once to see that it could, and once to apply it. It used its undo log only after 30 s without progress. A host had no log, so its members waited for ever if old history was gone. Even a member with no row in the lost seals was read again from its admission.

Now every wallet tries its log first, and reads from the genesis only if that fails. The work then depends on what was lost, and not on the ledger's age. Some histories of the model erase the log, so both ways stay tested.

A hosted store has the same log. It has no waypoints, so it tries an earlier state by asking the host for its mail after that state's cursor. The host's answer shows that the cursor is on the recovered ledger, and that the mail is at hand.

`mail.db` has a log too. The host goes back once, and reads the ledger again if the histories had parted sooner.
The first version also went back within an epoch that a second act had passed over. No certificate contradicts such a seal, so the host asked for the next one for ever. It now reads the ledger again in that case, and the trial that had shown this no longer does.
`bug_EPOCH_5_a_host_leaves_an_epoch_*` stages the same case. Without the fix a certificate can still contradict the host's head some seconds later, so the test demands that the act alone moves the host.

| Option for the mail | Verdict |
| --- | --- |
| Cut the shelves back by seal, and keep only earlier heads | The rows are appended in order, so this is cheap. But a backup drops a member's mail, and backups go on during an outage. A wallet that goes back may need just that mail |
| Log every table | Chosen. It brings dropped mail back, and the chronicle with it |
| Keep the wallets' limit of 64 MiB | One round of backups at a busy host drops more than that, and would empty the log. The mail's limit is 1 GiB |

**Cost.** Each write to `mail.db` or a hosted store costs one more read, and its old value is written again. Mail that a backup made needless stays for a day. The time was not measured.

**What is left.** Without an archive, a wallet cannot go on if old history is gone and it had read lost seals for over a day, or for more than its log holds. `UndoReach` keeps those two marks. Validators keep the newest 128 seals whole, so the seals that a wallet needs before the lost ones no longer go. The wallet itself is no better there: it still waits if one of those is withheld. `ShortHistory` and `NothingIsErasedWhileTheHistoryCannotBeRead` lost their marks on that changed premise.

**Tests.** `Hosting.AMemberGoesOnThoughARecoveryHasLostTheOldHistoryToo` lost its mark. The two tests after it have dropped mail and a fork. `bug_EPOCH_5_a_host_and_its_wallets_go_on_too` has real processes.

## A lost end that stayed

The test of shares, below, first passed with no fix. A bank had noted a period's end in a seal with no row of its own, so its saved cursor had not moved. It restarted, and the recovery kept all that the cursor covered. So it never went back, and listed the lost end for good. A seal that makes any listener write now moves the saved cursor.

## Events' ids (EPOCH-8)

A sequence names a position, and after a fork two histories can have different entries there. A store that read the lost seals renumbers those, but a restored one cannot know them.

An event's id is now its sequence and 64 bits of a hash of the entry, its seal's time and the member's balances after it. A running hash of all entries would be a proof, but needs a migration of every history. This needs none. To pass wrongly, a rival history would need the same entry at the same position, in a seal of the same millisecond, with the same balances, and yet a different earlier entry.

A bare sequence still works, since programs save those. A store with a blind spot, which is a restored one or one of several copies, refuses one from before the recovery. Refusing it at every store would have had each such program read its whole history after each recovery. The page is exempt, since it asks only by numbers that it has just read from the same store.

`RivalEnding` lost its mark, and tries both kinds of cursor at both kinds of store.

## Advice and shares (EPOCH-39)

The error for a contradicted seal told the operator to restore the wallet, and the feed logged it before anyone knew that a recovery explained it. The advice is now added only when none does. `Forked.AWalletThatGoesOnByItselfAsksForNoRestore` failed before, with a light wallet.

A bank's wallet gave a share for any end that was an interval after the last one *on the ledger*. If a recovery lost an end, the next could follow at once, and the two totals would show the lost draws. The wallet now saves each total that it gave a share for, before the share leaves, and refuses another within an interval of it. Opening needs every bank, so one bank with its record is enough. Shares that 0.6 gave are in no record. The price is that the period which the recovery cut through stays closed. `Shares.OfALostEndAndOfTheNextCannotShowTheLostDraws` tests it.

## A store that left a host (HOST-16)

Such a store from 0.5 may have wrong ends of periods. Release 0.6 read the ledger again to mend them, unless it had had a recovery. It then kept them, and did not note that it had.

So any store of 0.5 or 0.6 that may have been hosted, on a ledger that has had a recovery, now forgets its ends. It goes on working, and reads the history in the background with a client of its own, once an hour. When that succeeds it takes the path of 0.6. A store that left under 0.6 had right ends, and pays this too, since nothing tells the two apart.

Rebuilding the chronicle in the background would avoid the pause for the second reading. It needs two chronicles to meet at one seal, which is more code than these few stores warrant.

`UpgradeAfterARecovery.AWalletThatWasHostedLearnsTheEndsOfPeriods` lost its mark, and `OneListsNoWrongEndForAsLongAsTheHistoryIsGone` is new.
