# Sign-on through OpenID Connect

## The problem

A bank does not let a payment system keep passwords of its own. It wants its provider to decide who works there, with which rights and with which second factor.
But the wallet promises that no administrator gets round the second clerk, and an administrator who chooses the provider or its mapping could make any number of approvers.

## How an administrator might get round the second clerk

This list came before the code. `sign_on_test.cpp` plays each row.

| Attempt | What stops it |
| --- | --- |
| Name an own provider, authority, client, audience or claim, or map an own group to `approve` | Every change needs a consent, for words that have all the settings. No change is judged harmless, since even another claim for the name or one more scope can change who gets what |
| Change only the secret | It is allowed, as it gives nobody access. Secrets expire, and then no approver could sign in to consent |
| Have the secret sent to an own server | It is kept only while the issuer, the authority and the client stay |
| Make a harmless change that empties the list of approvers, and then the real one. No consent is asked while there is no other approver | A change removes no clerk. Once an approver has signed on, approvers count as existing for as long as a group has the role |
| Remove the provider's approvers one by one, or wait until the provider demotes the last | The same flag |
| Keep a standing vote of an approver whose group has lost the role | A change ends all roles that the provider gave, until each clerk next signs in. The first design kept them, to have approvers in the list, which the flag made needless |
| Switch sign-on off | It needs a consent, which says so if no approver would be left |
| Give a provider's approver a password or a token | Refused |
| Enter a request, take another name at the provider, and approve it | A subject keeps its first name for good, even after a removal |
| Sign on under a local approver's name | Refused. Adopting the local clerk would be handier, but users can often edit that claim |
| Sign in with no second factor, and wait until the clerk becomes an approver | Gaining a role ends the clerk's sessions, and an access token never has more than its own groups give |
| Approve with a local password or token, which shows no second factor | Those lose `approve` once a second factor is required (in 0.7, only once passwords were ended too) |
| Put back a backup or an image with an older mapping | A restore pauses sign-on until the settings are saved again. An image adds no clerk and no role before it has caught up, which shows it the mark of the later change |
| Finish under new settings a sign-in that began under the old | Its state depends on the settings |

The opposite danger is a wrong setting that locks every approver out, so that nobody can consent to the repair. So while approvals are required, passwords cannot be ended before an approver has signed on. The operator's `end-approvals` is the last resort, as before.

Two things stay open by nature. Whoever runs the provider can make approvers. And a person who has both a local clerk and an account under another name is two clerks, which the approver who consents must weigh.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is such a clerk? | A row of the staff, whose password's hash is a digest of the issuer and the subject | A second kind of caller: consents, standing votes, duties to wire and restores all ask the staff. A new field: it would change the stored rows and the repairs that a group's members of 0.6 read |
| Where is a sign-in kept while the browser is away? | Nowhere. The tab keeps a random ticket, and the state, nonce and verifier are hashes of it with the seed | In memory: a takeover or a host's closing of the wallet would lose it. In the store: strangers could cause writes |
| Where does the provider send the browser? | To the page, whose script posts the code | To a route that sets the cookie: the session's cookie is `SameSite=Strict`, and the binding to the browser would need a laxer one |
| Who chooses the provider? | The administrator, over the API, and at a host only from its operator's list | The configuration file: a hosted member has none, a group has three, and no approver sees it |
| Does a new clerk put a mark on the ledger? | No | Its roles are read afresh at each sign-in, so an image that lacks them gains nothing |
| Which library? | cjose, which mod_auth_openidc uses and Debian keeps patched | Debian 12's libjwt 1.10 and cpp-jwt take keys only as PEM, so the reading of published keys would be our own |
| Which HTTP client? | libcurl, loaded when first needed, on threads of its own | Ours speaks only TLS 1.3 and knows no public authority. On the threads for passwords, a provider that hangs would keep the emergency administrator out |

A token's signature is checked once, and later calls find its hash in a map, so a program's calls cost what they did. Keys are refreshed behind the calls. A stranger's token with an unknown key causes at most one fetch in 5 s.

## Not built

- Logout and revocation that the provider sends, and tokens that are not JWTs.
- Signing a person in from the command line. It takes an access token that another tool has got.

## Whether the tests can fail

Nine faults were planted by hand, one in each of nine guards, and eight made their test fail. The one that forgot the provider's approvers did not: the test's removal of the last approver had itself been refused, and after a first repair its power cut undid the demotion.
The test now checks that no clerk can approve before it tries the changes, and finds that fault too.

## A second reader's attempts

A reader who had not written it went through the consents' code for further ways round the second clerk, and found none. One case stays as the manual has it: until some approver exists here or has signed on, there is no second clerk, and the administrator acts alone.
Five minutes of fuzzing found [a token that ended the wallet](bugs/SIGN-1-a-token-ended-the-wallet.md).

In the promise check, every wallet that is a group has visitors who sign on and are removed, while its members fail. Their provider is a few lines of Python, so that the check needs no npm.
