# LAG-14: a wallet polls without a pause when a relay says at once that it has no seal

**Found by** the tester of the core, before release 0.6.

**How it showed.** A proxy before one of two relays answered every poll with 204 at once. Requests still committed, but the idle wallet then sent that relay 1,300 to 1,900 polls a second, and used a tenth of a core. When the proxy held each poll for a second, it sent about one a second.

**Cause.** `FileStream::on_not_yet` asks the same source again at once, since it takes for granted that the relay has held the poll.

**Fix.** A 204 that comes in under a quarter of `kFeedHoldMs` counts as a failure of that source, which brings a pause and another source.

**Test.** `bug_LAG_14_*` failed first.

**The tester of the fix** only read it, and checked that a sound relay holds each poll for its whole time. The test's limit is unchanged.
