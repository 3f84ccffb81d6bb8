# PEER-10: one witness of a recovery moves the ledger's time

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** Three of five validators survived. A proxy before one of them added one entry to the end of its true log, which closes an empty seal that is dated 50 years ahead. The act said that nothing confirmed is lost, and showed the banks no date. After the recovery, a new draw was dated 2076. An open proposal had expired, and so had a new one to remove the liar. Only a proposal with an `--expires` in 2076 passed. With the true log, dates and proposals were right. The page on consensus says that a minority cannot move the ledger's time forward.

**Cause.** `choose_log` takes the longest log, and one that only extends the others differs from none of them. `replay_log_tail` then replays its entries without the limit on dates that a follower applies. Signing and installing the act check no date either. What the jump does to public notices, period ends and lines that expire was not tried.

**Fix.** The log that the drafter follows now gets the checks that a follower gives its leader's entries: the size and date of each command, and the signatures behind each start and change of the voters. A date may be two minutes ahead of the drafter's clock, log or ledger. A log that fails is refused in its validator's name, and the drafter adds `--without`.
Cutting the log at that entry would need no second draft, but a drafter with a slow clock would then drop confirmed requests, and the banks would keep the liar. Beside a proven fork, such a log may be a sound one of the other side, and is passed over.

Two more lies of a witness had the same root.

- It could add a batch with a false proof that nobody else had signed. The act then declared a loss, and was no longer checked against later logs. Such a batch now needs its signatures.
- It could end its log with empty entries of a late term. The act named that as the newest entry, which hid later requests from `recovery install`. The act now names the drafter's own last entry, and lists the hashes of the later ones with requests.

`recovery install` also took a 403, which has no log, as testimony. A validator that the act adds got one from each witness that had not heard of the act. It now shows them the act, which they check without adopting it, and a 403 counts as a refusal to testify.

**Cost.** A drafter whose clock is over two minutes slow may have to set it right.

**Tests.** `AFalseWitness.CannotDateTheLedgerAhead`, `CannotMakeUpAStartOrAChangeOfTheVoters`, `CannotPretendThatAFalseProofWasOrdered`, `HidesNoLaterRequestBehindTheEndOfItsLog` and `AValidatorThatAnActAdds` were seen to fail without the fixes. `bug_PEER_10_*` now requires the refusal, and recovers without the liar.

**The tester of the fix** looked for a sound log that the new checks refuse. In eight recoveries the drafter had missed draws, restarts or a replaced disk, and two of them began from disks of release 0.5. No log was refused, and no draw was lost or moved. Three more runs upgraded from 0.5 in the middle of a recovery, and passed the audit.
The staged test is stricter, since it also requires the refusal. One suspicion was not staged: `later_requests` takes entries from logs that the act does not follow. So a liar that holds a committed and uncertified request might list it in a log that fits nowhere, and `recovery install` would then pass over it at a validator that returns.
