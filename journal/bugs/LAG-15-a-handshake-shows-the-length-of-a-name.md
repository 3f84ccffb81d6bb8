# LAG-15: a handshake shows the length of a member's name

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** In a capture of wallets' links to a relay, the first encrypted record had 441 to 443 bytes for members with names of seven letters, and 448 to 450 for those with thirteen. Members' names are public, so an observer can narrow down who calls from an address. The page on privacy grants an observer the sizes of records, but says that it does not learn the name.

**Cause.** That record holds only the member's certificate, and neither is padded.

**Fix to try.** Pad the records of the handshake, or each certificate, to one size.

**Test.** `bug_LAG_15_*` in `tests/bugs`, which is expected to fail.
