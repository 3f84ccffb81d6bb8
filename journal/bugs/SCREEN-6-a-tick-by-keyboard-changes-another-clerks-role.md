# SCREEN-6: by keyboard, a second tick changes another clerk's role

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** On Clerks, an administrator pressed Space on zoe's "Enter", then Tab, and Space for her "Approve". With no question, the first clerk of the list got `view`, and so could read the firm's books. Zoe did not get `approve`.

**Cause, from reading.** `live` in `web/dom.js` replaces a whole list when its data changes, and does not put the focus back. The next Tab then starts at the first row. By reading, every list loses the focus in this way.

**Test.** `bug_SCREEN_6_a_box_of_a_clerks_roles_keeps_the_focus_once_it_is_ticked`, in a browser, is expected to fail.
