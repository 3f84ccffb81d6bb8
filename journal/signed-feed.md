# Signing the feed, and what else a relay could see

## The problem

A wallet checked each seal's hashes and root, and compared the chain with a validator's sealed reply
every 3 s. That caught a false seal only after the wallet had read it. Reading the code showed two
ways for a relay alone to do harm in between, and both became tests (`ForgedFeed.*`):

- Blank the tag of a grant and keep its leaf. The root is still the true one, so the wallet's
  refusal of a draw that the grant covered commits. That is a wrong final answer, and the note is lost
  until a restore.
- Repeat a grant's row in a later seal. The wallet saves twice the room.

The same hole would have let a relay name a false period's end, and so get a bank's share of the sum
at a seal of its choice. That one was only reasoned.

## Options

Only the last was built.

| Option | Cost, by arithmetic |
| --- | --- |
| Hold each seal until a Confirm vouches for it | 12,000 more sealed calls a second from 3,040 wallets, and a round trip before each note can be spent |
| Ask only for seals that hold something for the wallet | Tells the relay when a member is paid |
| A quorum's signatures on each seal | 31 checks for each wallet and seal, and a round among validators. One validator's reply is already trusted for `committed` |
| The serving validator signs the last seal of each reply | One signature for each validator and seal, one check for each reply, no wait, and caches still work |

The signature is a header, so the body is still the same from every validator. The check by Confirm
stays, for a validator that signs a false seal.

## Found in the same reading

- A bid's transcript is longer than a pool request's, and its wallet sent a Confirm straight after
  the verdict. Either told a relay who had bid. Transactions are now padded from 1,513 to 1,920 bytes
  between wallet and validator, and the wallet waits for its receipt's seal instead.
- A note with both room and cash, from a grant and a payment that shared a transaction, was cut in
  two as soon as it arrived. It now waits for a request or for the housekeeping timer. A request that
  needs it before then takes one more proof.

## The tests can fail

One build had the signature check off, no padding, mixed notes cut at once, a Confirm only before
refusals, the spending key printed, and a draw's memo in the clear in its unused box. Both
`ForgedFeed` tests failed, as did the three `RelayView` tests of traffic, and the searches of
validators' and wallets' disks, peers' messages, opened TLS, opened calls and logs.

## Left as it is

A second copy of a wallet starts to fetch detail files at a seal that holds one of its member's
transactions. Starting at a rounder number hides little, since the relay also sees how far the copy
has scanned, and having every wallet fetch them makes the feed four times as large. The relay saw
that member send a transaction at that time anyway.
