# GUARD-9: consents were dropped, lapsed early or were used up for nothing

**Found by** the trial of the clerks' service.

**How it showed.** A script that added 101 clerks never got one through. A consent lapsed two hours after it was given. A call that got `name_taken` used up its consent.

**Cause.** The 101st question dropped the oldest entry, even a given consent. The day counted from the question. The consent was taken before the change was checked.

**Fix.** Nothing open or given is dropped. The list holds 1,000 changes, and one more is refused with `too_many_pending`. The day starts again at the consent. A change of clerks is checked before its consent is taken.

**Tests.** `Consenting.FurtherQuestionsNeverPushOutAConsent`, `AConsentLastsADayFromWhenItWasGiven` and `ACallThatIsRefusedUsesUpNoConsent` failed before.
