# CLERK-6: a new token during a call told the acceptor not to wire, and stranded a file of wires

**Found by** the tester of the fixes of lookalikes and clerks. Both came in with the fix of [CLERK-3](CLERK-3-a-removed-clerk-still-acted.md), and 0.7 has neither.

**How it showed.**

- A clerk accepted a payment with `wait`, and an administrator replaced her token before the commit. She was told "Do not wire it. You have been removed", so nobody wired it.
- The hub's token was replaced while `POST /v1/wire-files` waited for its mark. The hub got 401, which says that nothing has changed. Yet the order was `sent`, and the next file lacked it.

**Cause.** CLERK-3 made the check of a waiting call fail for new credentials and a lost role too. `who_wires` still took any failure for a removal, and `give` passed the failure on after the file was saved.

**Fix.** Such a call cannot know who is behind it, so it says neither yes nor no. The acceptor gets `unknown` and is told to ask again. The hub gets 503, and the same reference gives the file to whoever may have it.

**Tests.** `WaitingCalls.AnAcceptorWhoGetsANewTokenIsToldToAskAgain`, and `AFileIsNotGivenToAClerkWhoLostTheRoleWhileItsMarkWasOut`. The second expected 403, and now expects 503, then 403 on the repeat, and then the file once the role is back. Both fail without the fix. The tester's two scripts demand 0.7's answers, `you` and the file, so they still fail. Those would go to a token that has just been ended, and the tester's notes propose the answers given here.

**A third find stays as it is.** One call by an approver's tool, whose access token has fewer groups than her sign-in, takes `approve` from her open page. Since CLERK-1 the two are one clerk, and her roles follow the provider's newest token. That is how a provider's removal of a group reaches an open session, and a wallet cannot tell it from a token that merely lists less. The changelog has the upgrade step.
