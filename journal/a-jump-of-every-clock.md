# A jump of every clock (PEER-27)

## The problem

A seal is dated with the latest time that a majority of the validators report, and the ledger's time never goes back. That bears a minority of wrong clocks. But validators share time servers, so their clocks go wrong together.
Three of five clocks were set 20 days ahead for two seconds, and the ledger's date stayed 20 days ahead. Interest follows that date.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Limit each seal's step from the one before | An idle ledger makes no seals, so a true step can be a weekend. A busy one would still run ahead, by a step for each seal |
| Let an act set the time back | Entries between would keep their false dates, and every reader assumes that dates rise |
| Report the lesser of the calendar and the steady clock | A majority that jumps *back* would then date entries on an idle ledger as early as its last seal |
| Hold every jump for a fixed time | A time service's step of two seconds would be held for as long as one of 20 days |
| **Run on by the steady clock, and follow a jump once it has lasted for as long as it is large, or for an hour** | A false jump then moves the ledger by no more than the time for which it lasted, unless that is over an hour |

## Corrections

Holding every jump has a cost of its own. A validator that started with a fast clock would go on reporting it after it was put right, and wrong clocks could then add up to a majority one after another.
So a jump is followed at once if it brings the validator to within five seconds of the majority's time, and nearer than it was.

That is not enough for a slow clock that the majority needs, since the majority's time is then its own. It also follows a forward jump at once if its time is behind the last seal's.

## Confirming a jump

An operator confirms a jump by restarting the validator, which then takes the machine's calendar. A command for this would need a new way to authenticate an operator to a validator, for a rare event.

## What is left

- A majority that *starts* with wrong clocks is believed. Nothing on a machine shows how long it was off.
- A wrong time that lasts for an hour is believed. `PledgerValidatorClocksWrong` pages after two minutes.
- If a majority's machines are suspended, and their steady clocks stop, seals are dated too early for up to an hour after they wake, or until they are restarted.

## Tests

`JumpingClocks.*`, of which three failed while the machine's calendar was reported, and `bug_PEER_27_*` on real processes, which failed on 43f3483d.

Older stories make a clock wrong by a jump. They would have passed without testing anything, so their validators, and seven in eight of the simulator's, now follow a jump at once, like one that started with that clock. So the real doubt of an hour runs only in the simulator's eighth run and on real processes, and `JumpingClocks.*` has one of 30 s.

An outside script about statements across a change to summer time moved every running validator's clock by months, and waited four seconds. That is the very jump that is now doubted, so it can no longer stage its case. A copy that also restarts the validators after each jump passes, with its checks unchanged.
