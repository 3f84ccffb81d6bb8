# GUARD-2: a consent to a role gave an administrator an approver's token

**Found by** the trial of the clerks' service, with documented calls alone.

**How it showed.** An approver consented to "give bob the role approve". The administrator reduced Bob to `view`, issued him a token, used the consent, and approved her own draw of 900,000 as Bob.

**Cause.** Credentials of a clerk who can only view need no consent, and a consent was bound to its words alone.

**Fix.** When a clerk gains a first power, the words name the credentials that the clerk keeps, since an administrator may hold them. New credentials that needed no consent void every question and consent about that clerk.
So whatever the order, a consent has named each credential that has a power.

**Not chosen.** Ending the token and the password at a promotion is stricter, but the administrator would then have to hand out a new password, and so would know it. Asking consent for a viewer's token would hold up every
token for metrics.

**Tests.** `Consenting.AConsentToARoleDoesNotOutlastNewCredentials` failed before. So did `ConsentingAtRandom`, in which one administrator makes random changes while the approver agrees to whatever mentions no token.
