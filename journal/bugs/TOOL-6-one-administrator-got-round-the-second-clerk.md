# TOOL-6: one administrator got round the second clerk

**Fixed.**

**Found by** the tester of wallets.

**How it showed.** An administrator locked the party and had the wallet consent to a key of her own, with no entry in the trail. Another took the approver's role away, ended the required figures, and gave the role back.

**Cause.** The calls about the key asked for no consent and wrote no entry. And changes of clerks needed a consent only while an approval amount was set, though required figures rely on the approver too.

**Fix.** `has_safeguard` says whether the party has set either rule. Changes of clerks, and agreeing to a new key or a retirement, then need an approver's consent, which names the key's fingerprint. The seed needs none.
The agreement and the lock are recorded. The lock itself still needs nobody, since a leaked seed cannot wait and a lock gives nobody anything.

A party with neither rule has not asked for a second clerk, so its administrator manages clerks alone. Asking for consent always was not chosen: an only approver could then never be removed against her will.
For the same reason the operator's `end-approvals` lifts the new rule for a day.

**Cost.** A party that requires figures and has an approver now needs consents for changes of clerks.

**Tests.** Two stories of `second_clerk_test.py`, which fail on 0.5. Both of the row's scripts pass.

**The tester of the fix** reran the row's scripts and the older ones about consents, which pass, and saw no other way round in the code.
