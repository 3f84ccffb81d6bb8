# SCREEN-7: a statement's file lacks the pledges that its screen shows

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** An exporter drew 100 and pledged an invoice of 80,000. Statements showed both, with a total of 80,000 for pledges. Its CSV had only the draw.

**Cause, from reading.** `readExcerpt` in `web/statements.js` reads the history of all contracts, and the file has only the pool's.

**Test.** `bug_SCREEN_7_a_statements_file_has_the_rows_of_its_screen`, in a browser, is expected to fail.
