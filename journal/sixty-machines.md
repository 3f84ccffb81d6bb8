# What 60 real machines showed

## The problem

One machine cannot say whether 60 validators carry ten times the peak: 60 processes on 32 cores
managed 354 tx/s at the baseline. So each change was judged on 60 virtual machines of 4 cores, and the
bottleneck was followed from one part to the next. We had two sets of machines. The second was
slower, with a 3 ms round trip instead of 2 and up to 13% of its CPU time taken by the host.

## Following the bottleneck at 20,000 tx/s offered

One run of 20 s each, on a young ledger, unless it says otherwise.

| Version | Committed | What was full | How we knew |
| --- | --- | --- | --- |
| HTTP/1.1 through two relays | about 1,000 tx/s | The relays, with TLS handshakes | HAProxy used 6 cores while validators were half idle. One driver sent 1.8 million envelopes for 17,000 calls |
| HTTP/2 | 16,500, without the busiest driver | The busiest wallet's one thread | Two thirds of it was sealing envelopes, mostly retries |
| A window and a retry budget in the wallet; second set of machines | 15,300 | Unclear | Validators took 150 ms from intake to receipt, and wallets waited twice that |
| The same, with more even traffic | 14,200 | The relay machines' network tunnels | 94% of one thread. So the busiest wallet was not the whole cause |
| Five relays and twelve drivers | 18,200 | Validators' CPUs, and still one wallet | A stall made that wallet treat its stream as a file, which is paced |
| Fast streams are never files; 60 s, 50 million notes | 19,400 | Validators' CPUs | 14% idle, and a batch waited 120 ms for its proof checks |

## Where the rest goes

At 19,400 tx/s a follower spends 1.55 cores on proofs (the arithmetic says 1.3; hedges and resends
are the difference), 0.47 on other validators' bodies, 0.32 on replay, 0.17 on voting and about 0.45
on the tunnel. Proof checks run at the lowest priority, so they are where the queue shows.

| Next step | Would save | State |
| --- | --- | --- |
| Signers add up a batch's ciphertexts, so the others decode one sum | 0.19 core | Not built. A refused transaction would have to be subtracted again |
| Write the archive off the replay thread | 10 ms of each seal's stall | Not built |
| One verifier | 0.7 core | Built and measured; refused, since one bank could then admit a forged proof |
| Eight cores | | Not measured on 60 machines |

## Wrong guesses

- We expected the leader or the nullifier set to give way first. Neither ever did. Every collapse was
  on the clients' side of the validators.
- From an idle share of 20% we predicted a ceiling of 27,000 tx/s. The idle time was in slivers between
  bursts, and waits grew to seconds from about 19,000. Offered 40,000, with batches twice as large,
  it committed 24,500.
- The figures made before the design gave etcd a p99 of 0.84 s or more at 2,000 tx/s. Once it had
  settled, we measured 0.18 to 0.25 s, which made a tenth of it a much harder target.

## Runs that were lost to our own scripts

Three series looked like lost answers and were not. In one, the real prover went to the busiest
party, which needs 230 cores; `--cpu-prover-wallets` now picks quiet parties. In another, the relays
moved on to the next run early. In the third, drivers missed the common start, since hashing 50
million notes takes from 35 s to over 75 s, and then met a ledger that had been reset under them. Their
wallets stopped with "a validator and the feed disagree", which was right. A start that waits for
every driver would have saved all that time, and is not built.
