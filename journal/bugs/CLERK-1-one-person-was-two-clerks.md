# CLERK-1: one person was two clerks

**Who found it.** The tester of outside services and formats, with a stand-in provider whose tokens are shaped as Entra ID and Okta document them. Nothing here has met a real Entra ID or Okta.

**How it showed.** A person entered a draw of 500,000.00 with her access token, and approved it on the page. With Okta's default claims, one call with her token took her name, and her sign-in then got 403.

**Cause.** A person was her issuer and `sub`. Entra ID gives her another `sub` for each application. Okta has her user id in the ID token's `sub`, and her login in the access token's.

**Fix.** Only a sign-in on the page says who is a person. It ties her `sub` and `oid` to her clerk, in the table `clerks_sign_on_ties.1`. An access token is hers if its `sub`, `oid` or `uid` has such a tie. A token with no tie never approves. It is refused if it shows a person, or if it has an approver's groups and does not show a program.

A clerk's credential stays the hash of the first `sub`, so no stored clerk changes. A person whom 0.7 had enrolled by her token goes on as that clerk. When a token and a sign-in show that two clerks are one person, the token's clerk is removed, and she can still approve nothing that it entered (`clerks_former_names.1`).

**Options that lost.** None of these was built.

| Option | Why not |
| --- | --- |
| A person is `oid`, else `uid`, else `sub` | It guesses. Without the scope `profile`, Entra ID's ID token has no `oid`, and she is two clerks again. So she is at any provider with pairwise subjects |
| Only take `approve` from a token with no tie | The fault needs no approval by token. She enters with it, and approves on the page |
| Take no access token of a person | Not every token shows whose it is, and tools that work today would stop |

**Cost.** A person signs in once before her tools work, and so does an approver whom 0.7 knew. A program with a provider's token can no longer approve. A new token costs up to five more reads of the store.

**What stays open.** A token that has no id in common with its owner's sign-in, shows no person and has no approver's group passes for a program's. Nothing in it tells the two apart. `OpenBugOfTheSecondClerk.SheApprovesNothingThatHerTokenEnteredThoughItHasNoIdOfHers` shows her approving its draw, and is expected to fail. Two clerks that 0.7 made of one person stay two until she has used both a token and a sign-in under this release.

**Tests.** `persons_test.cpp`, and the scripts `one_person_approves_her_own_request` and `access_token_locks_its_owner_out`.
