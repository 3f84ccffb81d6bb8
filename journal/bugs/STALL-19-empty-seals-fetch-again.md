# STALL-19: each empty seal made a wallet fetch the files ahead of it again

**Found by** the relay trial, with a bank that had missed 500 seals, of which every other was empty.

**How it showed.** The bank was sent 80 times the feed, and the relay logged it as a flooder.

**Cause.** An empty seal needs no detail file, so the scanner sought past it, and a seek dropped all that was fetched or asked for.

**Fix.** A seek forward keeps what lies beyond it. Which seals are empty is public, so the requests still do not depend on what the wallet owns. It costs nothing.

**Test.** `FollowerTest.EmptySealsMakeNoDetailFileComeTwice` failed before, with 2,242 files asked for of 101. The trial's case now fetches the feed 1.0 times.
