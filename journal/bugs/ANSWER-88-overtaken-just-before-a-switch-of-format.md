# ANSWER-88: a request that was overtaken just before the switch to format 4 was only `withdrawn`

**Found by** the fault tour of networks and clients, in CI, as a broken `rejections_are_asked_for`. Release 0.7 has the same code.

**How it showed.** A bank's grant was passed by a later one at a wallet with a second copy. It ended as `withdrawn` in the first seals of format 4, which can say `overtaken`. So every other copy told its clerks that someone had withdrawn it.

**Cause.** The wallet ruled on it in format 3, and kept it as overtaken but unrecorded. The switch made its transaction stale, and the new draft looked only for the recorded kind.

**Fix.** The draft records either kind as overtaken, if its own format can.

**Test.** `OpenAtARestartInFormat3.ADrawThatIsOvertakenJustBeforeTheSwitchSaysSoOnTheLedger` fails without the fix.
