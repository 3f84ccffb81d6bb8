# Slow lines, second addresses and proxies (NET-3, NET-4, NET-5)

## The problem

Several timeouts measured how long a whole operation took, where they should have measured how long it had stood still. On a slow line the operation then failed and began again, for ever.

| Fault in 0.6 | Fix | The test that failed on 43f3483d |
| --- | --- | --- |
| A wallet could not connect at a round trip of 1.8 s, since TCP, TLS and HTTP/2 shared one limit of 5 s | Each step has that limit | `company_network_test` |
| A server cut off every upload that took over 90 s | Each byte of a body extends the deadline, down to 64 kbit/s. An upload that stops gets 408 | `HttpTest.AnUploadMayOutlastTheIdleLimitUntilItStops` |
| A command gave a group's member up when one probe took 500 ms, though the probe only queued behind the command's own upload | A late probe counts only if the call's bytes stood still too, by the kernel's count | `CrowdedLine.ACallThatIsMovingOutlastsLateProbes` |
| A command never reached a name's second address | The next address is tried after 250 ms, within one dial | `SlowNames.AnAddressThatNeverAnswersDoesNotHideTheNext` |
| `relay.example.` failed its certificate's check, and `mill.localhost` was unknown | Both are treated as curl treats them | `EitherVersion.ANameWithAFinalDotMatchesItsCertificate`, `SlowNames.EveryNameUnderLocalhostIsThisMachine` |
| `HTTPS_PROXY` was ignored | Every HTTP client tunnels through it | `company_network_test` |
| A vanished client kept its event stream for a quarter of an hour | Data that is not acknowledged for 90 s ends the connection | `SlowNames.AConnectionGivesUpOnAVanishedPeerWithinTwoMinutes`, which only reads the socket's setting |

The outside scripts for the first five and the last pass too. They use real TCP over slow links.

## Choices

**A limit for each step, and not one that doubles.** A limit that grows after each failed dial would also grow through an ordinary outage, and the wallet would then be slow to notice its end.

**The kernel's count of acknowledged bytes, and not bytes written.** A write to a socket succeeds at once for megabytes, whether or not they leave. The machine of a *paused* member also acknowledges what fits its buffers, so a small call's bytes do not count as life.

**90 s for a vanished peer, and not 45.** Linux applies that limit to a reader whose window is closed too. We first chose 45 s, and an outside script's paused download was then cut off on a very busy machine. That was not traced, but a wallet had always given such a reader 90 s, so the limit now does too.

**Racing addresses replaced taking turns.** Release 0.6 remembered a silent address and began the process's next dial with another. A command makes only one dial. The race costs 250 ms for each new connection while the first address is dead, and connections are kept.

**The proxy is never used for this machine.** curl does use it for `localhost`, unless `NO_PROXY` says otherwise. A shell with a company's proxy would then break every local cluster, and no proxy could reach that address anyway. Validators' and groups' own links never use it.

**The runbook's HAProxy** limits a check's handshake to its `inter`, which was 250 ms, and so dropped members 90 ms away. It is now 1 s, which is enough for a round trip of about 300 ms. A frozen member is noticed in about 3 s in place of 1.

## The other half of NET-5

The outbox blamed a stale root on a busy machine if too long passed between a proof's start and its sending. That also counted the time for which a finished proof was held back in an outage. It now counts only until the proof's end. The test is `WalletFaults.AProofThatAnOutageHeldBack…`.

## The rest of NET-3

Validators elected nobody at a round trip of 650 ms. [Their timeouts now follow a measured round trip](commits-in-two-crossings.md#timeouts-net-3).
