# SCREEN-4: a slip in a due date swallowed the next entries

**Found by** the tester of clients.

**How it showed.** After a due date with no year, Enter did nothing. The next invoice's keys went into the date, so one payment committed as due in 2032 and three entries vanished.

**Cause.** The browser blocks `submit` for a date that it cannot read, and keeps the focus there.

**Fix.** The form has `novalidate`. Such a date would then read as empty, so `valueOf` in `dom.js` gives `UNREADABLE_DAY` for it, which `requireDay` refuses. The entry goes to the list as "Not entered", and the next keys start the next one. A browser cannot show the slip again, so after "Correct" the empty field goes on counting as unreadable until the clerk types or deletes in it. Only moving the focus there failed, since the screen may be redrawn. Dialogs already refused such dates, and now use the same two functions.

**Cost.** None.

**Test.** `test_an_unreadable_due_date_fails_its_own_entry_and_no_other` in `tests/browser/as_stated_test.py`.
