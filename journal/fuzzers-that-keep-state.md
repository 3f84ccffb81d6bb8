# Fuzzers that keep state

**The problem.** The fuzzers missed every abort of HOST-1, which is a part of CHECK-2. The fuzzer of sheets read each file with no profile. That of the API had one wallet with no borrower, so it never had a loan.

**What was built.** The fuzzer of sheets reads up to four files in turn, each with the profiles that the earlier ones saved, as an exporter or as a bank.
A new one, `business`, has a bank, an exporter and a second copy of each. Its bytes choose calls about four references, with files, approvals, restarts and outages.

| Abort of 0.5 | Found on 6dd86d6d |
| --- | --- |
| Next month's export | Yes, after 207,000 inputs, from a seed of two sound months |
| A long loan id | Yes |
| A call id that is used twice | Yes |

Ten of 2,000 random inputs abort `business` on 6dd86d6d. Of the six that were traced, three are the long id and three the call id, which pass once their calls carry no id. One of each is now a seed.
The call id's seed aborted 0.6 too. Its listener drops that header, but the fuzzer calls the service directly, as a group's member does. A call's mark now also says whether it entered a pair, which ends the cause.
We first reported that it missed the call id. Both aborts print the same words, and the tally went by those.

The runs on 6dd86d6d had today's `TestService`, which can put several wallets on one ledger.

**A wrong guess.** The first version chose each field of a request apart, and left the rest to coverage. Nearly every request was then refused for its form, and 9,823 inputs found nothing on 6dd86d6d. Giving each operation its own fields found the long id within 256.

**Runs on 0.6.** The fuzzer of sheets ran for an hour under the sanitizers, on a loaded machine, and found nothing. The first version of `business` ran for twenty minutes, and found nothing. It makes about three inputs a second, and its present version has not had its hour.
