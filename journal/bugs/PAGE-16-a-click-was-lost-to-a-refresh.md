# PAGE-16: a click was lost to a refresh, or landed on its neighbour

`proposals_test` failed once in CI, and its output was not kept. We first suspected elections, or the page's patience of 20 s. It was neither.

The whole test passed 12 times with six copies on four cores, and 24 times more under AddressSanitizer. Its two cases that sign, with four copies on two cores, then failed 2 runs of 48. Both failures were in the case that signs four proposals one after another, while the list changes after each signature:

| What the test saw | Why |
| --- | --- |
| No dialog opened | The list was redrawn between the press of the mouse and its release. A browser then sends the click to no button |
| It signed `both/3` in place of `both/2` | A driver finds where an element is, and then clicks there. An enacted proposal left the list in between, and the next one moved under the pointer |

A clerk can meet both, on any list that the page refreshes. The dialog shows what was clicked, which is the defence against the second.

**The page** now holds back every list's redraw while a button, a link or a tick box is pressed, and draws once the click has been delivered. It needs no timer: a release, a cancelled pointer, a lost focus or a move with no button down ends the wait.

**The tests' browser** checks that each click reached the element that it was meant for. It swallows one that lands elsewhere, and aims again. It also waits for an element that is covered or hidden for the moment, and reads a text again if that was redrawn meanwhile. Every test that clicked an element directly now goes through it.

Tests, in `courtesy_test.py`: `test_a_click_outlasts_a_refresh_of_its_list` and `test_these_tests_click_nothing_that_has_moved_under_the_pointer`. Each forces its race, and failed every time before. Fixed.
