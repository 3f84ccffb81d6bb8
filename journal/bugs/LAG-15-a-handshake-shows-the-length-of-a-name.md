# LAG-15: a handshake shows the length of a member's name

**Found by** the tester of the core, before release 0.6.

**How it showed.** In a capture of wallets' links to a relay, the first encrypted record had 441 to 443 bytes for members with names of seven letters, and 448 to 450 for those with thirteen. Members' names are public, so an observer can narrow down who calls from an address. The page on privacy grants an observer the sizes of records, but says that it does not learn the name.

**Cause.** That record holds only the member's certificate, and neither is padded.

**Fix.** A client pads the record of its certificate to a multiple of 1,024 bytes. That costs about 600 bytes for each connection.

**Test.** `bug_LAG_15_*` failed first. It now requires equal sizes.

**The tester of the fix** only read it, and found nothing. Its test is stricter than before.
