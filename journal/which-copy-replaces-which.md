# Which copy replaces which

A store cannot tell from itself whether it is current. [Declarations](declared-succession.md) let the ledger say so, but three releases got their edges wrong:
[COPY-1](bugs/COPY-1-old-credentials-in-an-image.md), [COPY-4](bugs/COPY-4-sound-copies-ended-each-others-tokens.md) and [COPY-9](bugs/COPY-9-a-rebuilt-wallet-may-not-count-as-restored.md).

## The rule

1. A store takes and shows no request until it has caught up.
2. Each store belongs to one copy, for good. Only `--beside` makes a new copy.
3. A store that is put back sends nothing until a clerk changes it. It then declares that it replaces the other stores of its copy.
4. A store from the seed is restored if the party made any transaction before it. It alone replaces all copies.
5. A store is outdated if the ledger has a transaction of its own that it lacks, or a declaration that replaces it.
6. Where a successor may have declared nothing, the mark of an unknown store counts too. That holds for a store of 0.4 until it has caught up once, and for a party's first store until it has made a transaction or met a copy.
7. A copy whose operator said neither `--beside` nor `--replace` [replaces the stores that were not running](bugs/COPY-1-old-credentials-in-an-image.md#release-07-a-script-that-does-not-say).

## The model

`copies_model_test.cpp` runs the real service through every history of three steps out of eleven, from four origins: an unused wallet, one of 0.5, one of 0.4, and two copies of 0.4.
The steps are work, draws, backups, images, restores, trials, a second copy and two kinds of rebuild. The model knows only whether a disk's machine has moved on since.
After each history every sound store must keep its tokens. Every outdated one is started in an outage and asked for money, and must send nothing and end its tokens.

It was written before the change, and failed on the old rule with three of COPY-4's four forms. It also found two that nobody had reported, which need no upgrade:

- A backup from before a wallet's first transaction replaced all copies when it was restored.
- An unused wallet was set up again from the seed. Its image then counted as restored, but kept its old `admin`, who could confirm it.

With the part of rule 6 for copies of 0.4 taken out, as release 0.5 had it, it finds the upgraded image of COPY-1.
The stores of earlier releases are written by today's code and then stripped to their rows. The rows' scripts check the real programs.

## Catching up first

Release 0.5 [opened a restarted wallet in an outage](restarting-in-an-outage.md). That gave COPY-2, COPY-6, most of COPY-1 and half of ANSWER-6, and each fix closed one more route. Two faults were left: `pending` for what another copy had committed, and open requests shown to an ended token.

| Option | Result |
| --- | --- |
| Show each clerk only her own requests | Not built. It stops the reading, and still takes an answer back |
| Save the request, and answer 503 | Not built. An error means that nothing was entered, and the caller sends it again anyway |
| Let a new copy spend only once the first has acknowledged it | Not built. A party could then make no copy while its wallet is down, and an image would still take answers back |
| Answer `catching_up` until the wallet has caught up | Chosen. The commit before it has the other design |

**The cost is availability.** A wallet that restarts in an outage, or a group that changes its leader in one, takes no request and shows no last known figures until the ledger is back. Release 0.5 promised both.
Nothing could commit in that time, and the page and the commands send again by themselves. A wallet that keeps running takes requests as before.
The confirmation still decides on what a store of 0.5 took early.

## What no rule can do

Each of these is a pair of histories that leave the same disk and the same ledger, and need different answers.

| One history | Its twin | The rule's choice |
| --- | --- | --- |
| A clerk is removed, or a request is saved, in an outage. An image from the outage's start is put back | Nothing happens, and the power fails | It goes on. Otherwise every crash would end every token |
| A lost wallet is rebuilt with `--beside`, and its image starts | A second copy is made while the first is off | Both go on, as the operator said |
| Release 0.4 made a second copy, and a backup of the first is restored | Release 0.4 restored the first, and its backup is restored again | The other store is replaced, which costs its tokens and lets nobody in |

A mark at each start or on a timer, or a witness in the backup folder, would make the first pair rarer. None can part it, since nothing need leave the disk between the image and the loss.
