# SCREEN-6: by keyboard, a second tick changes another clerk's role

**Found by** the tester of clients, on release 0.7.

**How it showed.** On Clerks, an administrator pressed Space on zoe's "Enter", then Tab, and Space for her "Approve". With no question, the first clerk of the list got `view`, and so could read the firm's books. Zoe did not get `approve`.

**Cause.** `live` in `web/dom.js` replaced a whole list when its data changed, and did not put the focus back. The next Tab then started at the first row. Every list lost the focus in this way.

**Fix.** `live` puts the focus back on the control that has the same `data-key` or label, if there is just one before and after. It never goes by a row's place, since another clerk or request may stand there by then. A button that has no label of its own still loses the focus.

**Test.** `bug_SCREEN_6_a_box_of_a_clerks_roles_keeps_the_focus_once_it_is_ticked`, in a browser, fails on 0.7.
