# A wallet reads from two relays in turn

## The problem

In 0.2 a wallet polled one relay, and learnt from that relay's own replies how long to wait. That had two faults.

- **It multiplied load.** A late poll got a hedge and six fresh asks, and none was cancelled. A slow relay was given up to eight times the work.
- **A relay could mark a wallet.** By answering a little later each time, a relay taught the wallet to wait for it. That wallet then named older
  roots than everyone else, which picks out its transactions on the ledger.

The hard part is that a poll for a seal which does not exist yet is rightly silent. From one source, a wallet cannot tell "no seal yet" from "withheld".

## The options

| Option | Verdict |
| --- | --- |
| Judge lateness by the time in the seal | It needs the wallet's clock to agree with the ledger's to some tens of milliseconds. A wrong clock would hedge every seal, or none |
| One source, and hedge only on a validator's word that a newer seal exists | A wallet hears from a validator only when it calls. A quiet one would be held back for seconds, and would then prove against an old root |
| One source, and a fixed timer from its last seal | The relay sets the timer's start, so it can add nearly the whole allowance to each seal, and the delays add up |
| Read every seal from two relays | Twice the 10 Gbit/s |
| **Ask two relays in turn** (`9552dc3`) | Chosen. It costs one more connection and no more bytes |

These were reasoned through, and only the last was built. With two lanes, the timer for one relay's seal starts at the *other* relay's last seal. Seals are 250 ms apart and the
timer is 400 ms, so one relay can delay a seal by about 150 ms, and the delays cannot add up. A validator's word that a seal exists also starts a
hedge, which covers a quiet ledger. The time allowed for a range is learnt from the quicker lane.

A seal has at most two requests out, and the loser is cancelled. A relay that fails, answers 429 or loses twice in a row is left for a few seconds.

## What failed

- **A cap on the learnt patience.** It looked like a cheap defence against a relay that slows by degrees. It broke the test of a wallet on a slow
  link, where each honest reply takes longer than the cap and was asked for twice. Learning from the quicker lane needs no cap.
- **No limit on a reply that has begun.** With at most two requests out, two replies that stop midway hold a seal until their connections
  time out. The client now gives up on a reply that makes no progress.
- **Hedging calls while every relay is slow.** With one relay left for calls, late pings and hedged Confirms sent 157,000 envelopes for 100,000
  calls. Sending no second copy while all relays are slow (`64d8809`) cut that to 113,000, and the p99 from 2.28 to 2.14 s. The relay was still
  overloaded, so the real remedy was a third relay for calls.

## Two faults that were fixed with it

- A call's copies could all go to the same few relays, so a wallet with one working relay among many could miss it. Each call now remembers which it has tried.
- One validator that named a wrong hash could stop a wallet with `feed_contradicted`. It now takes two, unless the ledger has only one or two.

## What is left

A wallet with one relay, or with two that act together, can still be held back. [The privacy page](../docs/privacy.md#a-relay-that-lies) says so.
