# REC-54: a call that waited across its clerk's removal was dated after it

**Found by** the trial of the record of requests.

**How it showed.** A clerk's acceptance waited for the wallet to catch up, and an administrator removed her meanwhile. It was then entered. Her open call was told to wire, and so was a later clerk of her name.
With no fault, the same happened to a large file that the wallet was still reading when she was removed.

**Cause.** A caller is identified when her call arrives, but a request or a file is dated when it is entered. [REC-51](REC-51-who-wires-by-a-wrong-clock.md) dates it after the last removal of that name, so it passed for the next holder's.
And the caller was compared with the accepting clerk by name alone, so a slow download could show a removed clerk her namesake's acceptance as her own.

**Fix.** A call notes the length of the audit trail when it arrives, and the trail remembers the number of each name's last removal. If that is later, the call enters nothing and gets 401 `not_signed_in`.
This is checked in the task that dates the entry: for every single request, whichever route entered it, for an upload, and for a file's retry. A draw-and-pay checks it before it ends the last attempt, too. Such a caller is also never told `you`.

**Not chosen.** Dating the entry at the call's arrival would enter a request for a clerk whose removal had been confirmed, and nobody would wire it.
Identifying the caller again would also refuse a call whose session had merely ended, or whose token had been replaced.

**Cost.** One look-up in memory for each request. Nothing that is stored changes. A call whose clerk only lost a role or a token meanwhile still goes on, and so does one that posts a proposal or a signature, which bears no clerk's name.

**Tests.** The four of `RemovedDuringACall` fail without the check. In the trial's two cases the call now gets 401.

**What the first fix left.** Its trial found that a file's retry waited for a worker after the check, and then entered its rows. It now checks again. `NorAreRowsThatWaitedForAWorker` failed before.
