# VOTE-1: the page hides a corrected raise behind the dead one

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** A posted raise's shares did not add up, which nothing says until a majority has signed. The banks followed the error's advice, and proposed it again. The Governance screen showed only the dead raise, and would until that expired two weeks later. `pledger govern approve` still worked.

**Cause, from reading.** `withoutTwins` in `web/governance.js` takes two raises with one description for one measure, whatever their openings. It keeps the one with more signatures.

**Test.** `bug_VOTE_1_a_raise_that_is_proposed_again_with_other_shares_is_shown`, in a browser, is expected to fail.
