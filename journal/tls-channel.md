# One TLS channel under the mesh and HTTP

**Decision:** the mesh, the HTTP server and the HTTP client share one class that drives OpenSSL in
memory, over a plain Asio socket. Beast and nghttp2 are used only as parsers and framers.

## Why not Asio's TLS stream

It passes data through a 17 KB buffer, so it makes a system call for each record, and each user
instantiates its templates again. A validator at peak moves some 10,000 frames a second on four
cores. We reasoned this from Asio's design, and did not build the alternative.

In ours, all that one task queues for a peer is encrypted together and leaves in one call of up to
256 KB. A broadcast shares one buffer, which is copied only by encrypting it or by gathering small
frames into a record.

## Measured

`mesh_bench`, CPU for each frame on loopback, with every burst waking both threads. Single runs on a
shared machine at a load of about 70.

| Frame | Burst | To send | To receive |
| --- | --- | --- | --- |
| 100 bytes | 1 | 39 µs | 30 µs |
| 3,000 bytes | 1 | 47 µs | 37 µs |
| 3,000 bytes | 10 | 7.2 µs | 5.9 µs |
| 100,000 bytes | 1 | 111 µs | 109 µs |

We had expected bytes to matter at 3 KB. They hardly do: the cost is waking a thread and the system
calls, of which a lone frame takes six (one send, two receives and three polls, by `strace`). So the
way to save is fewer bursts, which is the caller's choice.

## Smaller choices

- **A peer is whoever its root says.** Names and hosts in a validator's certificate are ignored, so
  a validator can move or renew without anyone else changing a file.
- **Silence is counted in ticks, not in time**, so that a validator that was itself paused does not
  wake up and drop all 59 peers.
- **A full queue drops the frame.** Senders must recover from a broken connection anyway, and this
  way a paused peer costs a fixed amount of memory and blocks nobody.
- **Thousands of clients in one process share a context.** Giving each of a benchmark's 3,040
  wallets its own, through PEM and on all cores, took 14 s, 73% of it in OpenSSL's locks. They are now
  issued one at a time with no PEM.
