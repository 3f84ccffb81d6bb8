# Every wallet reads the whole scan feed

## The problem

A wallet reads 240 bytes for every transaction on the ledger, and nearly all are other members'. For 3,040 wallets at the peak that is about
10 Gbit/s. The obvious saving is to read less, and everyone who is new to the design suggests it.

## The options

None of these was built. The figures come from the design study for 0.3, which used a model.

| Option | Saving | Why not |
| --- | --- | --- |
| Read a hint of 14 to 22 bytes for each row, and fetch one's own rows by private retrieval from two servers, the relay and a validator | 7 to 11 times fewer bytes | The three leaks below |
| Fetch rows by position, hidden among fetches of random rows | It depends on the cover | Validators can count how often each row is read, and a row with a recipient is read once more than the others |
| Let the relay filter by a key for detection | Nearly all | The relay learns who is paid |

Private retrieval hides which row is fetched. It does not hide what fetching does to the wallet.

1. **A wallet that waits for a row falls behind.** It cannot apply a seal until it has its rows, so it names an older root than wallets that had
   none. Anyone who can send it rows can cause that. In the model, a bank picked out an exporter's transactions with 32 grants of one cent.
2. **A relay can drop retrievals.** A wallet that had a row to fetch must then try something else, and one that only sent cover need not.
3. **The two servers need not stay apart.** Today a relay and a validator together learn which transactions are whose, but no counterparty.
   With retrieval split between them they would learn who receives every row.

## The choice

What a wallet fetches, and when, does not depend on what it owns. The cost is bandwidth, which turned out to be cheap: an exporter needs
4 Mbit/s at 2,000 transactions a second, and [relays that read each seal once](relay-reads-once.md) carry the whole consortium on 4 to 5 cores.

Look at this again if the members times the transactions grow about tenfold. At five times the peak the feed was already
[the limit of our test machines' links](own-feeds-on-sixty-machines.md#five-times-the-peak).
