# Certificates

## The problem

A seal carried no proof that it had committed. One validator made 59 others store a false one ([TRUST-1](bugs/TRUST-1-one-validator-made-up-a-seal.md)).
With no liar at all, a copy of a second history counted as a second opinion, and sound validators erased themselves ([LOSS-21](bugs/LOSS-21-a-start-took-a-seal-of-another-history.md)). Three earlier fixes had each closed one road to that.

Now a majority signs each seal, and a validator halts where it used to erase. That replaced the polling of hashes, the witnesses of fetched seals and the erasing.

## Choices

| Chosen | Not chosen | Why |
| --- | --- | --- |
| The signature names which voters certify. Old voters stop at the seal that names new ones, who wait for its certificate | A majority of whoever votes at that seal | When E replaces D, the majorities {A, B, D} and {A, C, E} share only A, so one liar could fork four validators |
| Signatures go to the leader, and after a wait to everyone | On the log's acknowledgements | A blank validator must fetch before it votes, so a first certificate may be needed with no leader. A lying leader could also withhold them |
| Among more than 16, only validators with readers check each certificate | All check each | By arithmetic, 31 checks of 0.1 ms at each of 60 are 0.75 of a core, in one burst for each seal. Now the unread take turns at one in four |
| The feed serves only certified seals | Serve once a peer agrees, as before | Relays wait for the certificate anyway, so only their transfer would overlap. Wallets of 0.4 that read from a validator would get seals that a lying leader showed only to it |
| A reply still names the newest cross-checked seal | The newest certified | A wallet takes the seal after that one to hold all that had committed. A number that lagged would make statements wrong |
| A thread of its own syncs seals | The archive's thread | A merge holds that one for up to a second, at every validator at once |
| One certificate in 64 is kept | Each | At 2 kB and four a second, they would be 250 GB a year, beside 38 GB of shards |
| Catching up walks headers back from a certificate | A certificate in each reply | History from before this release has only one, at its end |
| A damaged seal is still mended against the disk's own next seal | Against a certificate | That gives the very bytes that were lost. A certificate could be of a rival history |
| Earlier voters' certificates halt nobody who has a later one | Any rival halts | The leaked keys of a removed majority could otherwise stop the ledger for good |

## What it costs

60 validators ran 500 transactions a second, one for each request, on a machine of 32 cores whose load was 40 to 65. Release 0.4 and this code ran in turn. The new figures include signed votes.

| | 0.4 | With certificates |
| --- | --- | --- |
| A validator's share of a core, apart from sampling, in % | 13.8, 12.2, 13.0 | 15.0, 13.6, 13.6 |
| Of that, checking certificates | | 0.59, 0.55, 0.56 |
| Of that, writing seals | 0.34, 0.27, 0.29 | 0.47, 0.36, 0.35 |
| Submission to commit, p50 in ms | 126, 116, 113 | 139, 112, 118 |
| Entry to answer, p99 in s | 3.28, 2.83, 2.74 | 3.32, 2.96, 3.09 |

The cost is for each seal, so it is a smaller share at the peak. Comparing with a peer twice a second took about 0.3 of those 1.1 points, and is now done a tenth as often while certificates come.
The machine was too busy to judge 10 ms. But a request that waits for change does wait for the median validator's sync and two messages more, and the last row may show that.

A seal's sync first took 3.3 times as long as one of the log, since opening the index for update syncs it too. Keeping it open made that 1.4 times: 16 to 23 ms here.
Among five validators, a seal had its certificate 6.4 ms after it was made, even before that change.

## Wrong guesses

- **That a majority has the same newest seal at the upgrade.** Release 0.4 synced seals late. In its kept cluster, three disks were past a change of voters, one was before it, and three were blank, so no seal had a majority of either set.
  Exempting old log entries from the handover did not help, since replaying them needs a quorum. Now a history with no certificate is signed by the newest voters known, at whichever seal they share.
- **That a blank validator can always wait for seals.** Their certificate may need a leader, and so its vote. It now waits only for a test ledger's filler.
- **That a snapshot's seal is certified.** With six of seven unable to replay, it never would be. Checkpoints now wait for their certificate, and a peer counts as further on only by what is certified.
- **That any certificate will do.** Nobody may have the headers back from a distant one, so the fetcher also asks for a nearer one.
- **That the wish for seals should end with the leader that caused it.** That stopped honest catching up whenever a leader died. It now lapses after a second, unless a certificate bears it out.

## Other words that were taken on trust

- A leader could record a segment that nobody had coded, and every validator would drop those seals. Holders now sign. Refusing to drop locally would have saved the seals, but left a false description in the ledger for good.
- A leader could raise the format with no act, which halts everyone.
- A holder's false blocks spoiled almost any long read, since holders were drawn afresh for each chunk. After a failure a validator now keeps to one draw. Two spare shards could name the culprit, at a cost to every read.
- A peer could keep a snapshot "coming" for ever. It now gets three minutes without anything that can be checked.
