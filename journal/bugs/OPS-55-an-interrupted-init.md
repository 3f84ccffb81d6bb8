# OPS-55: an interrupted `validator init` often cannot be run again

**Found by** the core trial, with kills and power cuts inside `init`.

**How it showed.** Of 97 interrupted runs, 64 were refused the second time, with "this folder already holds a validator's data". The manual's `init && systemctl enable` then stopped.
Simply starting the validator worked: all 48 of the trial's foundings committed, and no validator became blank.

**Cause.** `init` first saves `identity`, which is its whole declaration. It then writes the first seal and a checkpoint, which any start also does if they are missing. It refuses every folder that has an identity or a log.

**Why the refusal stays.** A folder with an identity and no log may also be a used disk that has lost its log. A start tells the two apart by the seals that are there, among them a file that no index lists yet, and makes the used disk blank.
A second `init` would open and save that ledger with no such check, and would report success on a disk that had forgotten its votes.
Saving `identity` last would only narrow the window, and a validator that was started after an interrupted `init` would then be blank.

**Fix.** The manual's step was incomplete. [Founding](../../docs/operators/founding.md) now says to start the validator if the second run is refused. The program is unchanged, so there is no new test.
