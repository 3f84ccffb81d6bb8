# Ten times the consortium, on many machines

## The questions

One machine of 32 cores plays 30,200 parties at 2,000 requests a second. It cannot play 20,000, since verifying those transactions alone takes over 50 cores.

1. **The rehearsal.** Do `bench/many-machines`, light wallets and a host work across real links, and does a quarter of the relays and the leader dying keep every wait under 5 s? On one machine no link fills and no packet is lost.
   The smallest cluster that answers this has one machine of each role and enough to lose some: 17 machines with 76 cores, for a tenth of the parties and the rate.
