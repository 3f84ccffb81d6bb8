# COPY-19 and HOST-28: consent and health were remembered, and not worked out

**Fixed.** Each of these showed something that had once been true.

## Consents and votes

An approver consented to a higher approval amount, and was then removed. The administrator could still use the consent, since the wallet had saved only that there was one.

A word that is used later now carries a *warrant*: the clerk's name, the role, and a hash of the clerk's credentials. It holds while that clerk has the role and the same credentials.

| Option | Result |
| --- | --- |
| End every consent at any change of a clerk, as a restore does | Not built. Adding ten clerks takes ten consents, and the first use would end the other nine |
| Save the approver's name | Not enough. It passes to a namesake, and outlasts a token that is replaced because it was stolen |
| A warrant | Chosen. Its price is that an approver who changes her password must consent again |

We looked for every other word that can outlive its giver's right.

| Word | Before | Now |
| --- | --- | --- |
| An administrator's question, and the consent to it | Passed to a later clerk of the same name | Ends with the administrator's warrant |
| An approver's vote on a posted proposal | The wallet signed each new act for it, for up to two weeks | It signs again only while one of the voters' warrants holds |
| A call to sign, give a share, lock or agree to a new key, which waits for the ledger | Went ahead though its clerk was removed meanwhile | Gets `not_signed_in` |
| An approval in a restored store, of a request that awaits the confirmation | Always stood | Stands only if its approver is still one |
| An approval in a running wallet | Takes effect at once | Unchanged. The request is then pending, and may be on its way |
| A bank's signature that is on the ledger or in a file | Counts only while that bank is a governor | Unchanged. It is the bank's word, and no longer the clerk's |

Release 0.6 saved no name with a consent or a vote. So after the upgrade an unused consent is asked for again, and an earlier vote is not renewed.

**Tests.** Four of `ALapsedConsent.*`, `test_a_removed_approvers_vote_is_not_signed_again`, and in a browser `test_a_removed_approvers_consent_is_asked_for_again` fail on 0.6.
The last also checks that the refusal to remove the only approver names `end-approvals`, which was a point of PAGE-15.

## A host's list of members

A host learnt of a member's problem only from its open wallet, and forgot it at a restart. So restored firms that had not confirmed looked healthy (HOST-28), and so did locked ones.

A wallet that closes with a problem is now woken at the next start, and reports as soon as it is open. After a rebuild every member is `restored`, and waking thousands at each start would be slow. So that one problem has an empty file, which the restore itself writes.
A firm that was restored under 0.6 gets that file when its wallet next opens.

**Test.** `bug_HOST_28_a_restored_firm_stays_listed_until_it_confirms` fails on 0.6.

## A group's margin

`may_fail` counted members that vote, have a store and reach a relay. A follower never opens the wallet, so two with another ledger's charter passed, and the operator was told that the leader could be restarted.

Each member now tells the others whether it could open the wallet, and the margin needs two that can and that also reach a relay. A follower compares its store's ledger with its charter every second. Any other failure counts from when it happens until that member opens the wallet or restarts.
We did not have followers rehearse a whole opening, since their store changes beneath any wallet that reads it. So a cause that only an opening meets is unknown until that member first leads.

**Test.** `test_no_member_may_fail_while_only_the_leader_can_open_the_wallet` fails on 0.6.
