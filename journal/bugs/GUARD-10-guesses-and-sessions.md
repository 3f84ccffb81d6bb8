# GUARD-10: guesses, a password's length, and a session that outlived a suspend

**Found by** the trial of the API, and the trial of what the code assumes of its libraries.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One address made 40 wrong guesses over ten names and never waited | Attempts were counted for each name alone | Wrong passwords are also counted for each address, until that name's right password comes from it |
| Guesses from a browser that a clerk had once used kept out her present one | Every browser had the same mark for a name, and they shared one count | A mark holds the number of its sign-in, and the highest is counted apart |
| Four Japanese characters passed as a password, and 100 did not | The length was in bytes | It is in code points |
| A session still worked after the machine had slept for 14 hours | The loop's time was `CLOCK_MONOTONIC`, which stands still in a suspend | It is `CLOCK_BOOTTIME`, which also ends consents and every other patience on time |

**Designs that I dropped.** A count for each browser lets someone who once knew the password sign in a thousand times, and later guess from a thousand marks.
Binding marks to the password stops that, but makes her own browser a stranger just when an administrator has reset it. Counting an address's attempts before they are checked,
as for a name, would throttle an office whose clerks sign in together.

**Cost.** Behind a proxy or one office address, a guesser now slows every browser that has not signed in before, and not only those of the names that he tries.
Marks of 0.3 are not recognised, so each browser is a stranger until its next sign-in.

**Tests.** Three of the four `Guessing` tests and `Suspend.TheLoopsTimeGoesOnWhileTheMachineSleeps` failed before. The fourth guards an office against a needless wait.
`Access.GuessingIsSlowedForKnownAndUnknownNamesAlike` expected five free guesses for a second name at once, which is the bug. It now lets the first clerk sign in before that, and checks as much.
