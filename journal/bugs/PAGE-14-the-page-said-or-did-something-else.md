# PAGE-14: the page said or did something else than the clerk meant

**Fixed.** All five were found in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With no quorum, "Accepted by you" said "None." to a clerk with orders to wire. An order whose cancellation awaited approval vanished | The list kept only orders that the wallet could confirm just then | An order in doubt stays, with the wallet's reason. The card says when the ledger is out of reach |
| A second tick made the clerk above an administrator | A notice came and went above the table | It is under the table. The banner of a failed refresh moved every screen too, and now lies over it. A tick is refused for a second after another clerk's row has moved into its place |
| "Every row's operation" went from Repay back to the saved Draw | Choosing a file cleared all settings | Entering a file clears them. An operation stays until then, other settings that are cleared are named, and the preview says which operation all rows get, and why |
| History had another order, and balances that never were | [The planner's order](../balances-by-receipt.md) | One balance for each receipt |
| Each reversal left the borrower a rejected repayment that nobody had entered | The wallet withdraws its own repayment, so that no other copy makes it | The API gives that entry the reason `closed`, and the page leaves it out |

**Another form.** A tick sent all the roles that its row showed. It so gave back a role that a colleague had just taken away. A tick now changes only its own role.

**Not chosen.** A dialog before each tick would be safe too, but an administrator sets up a team with a dozen ticks.

**Tests.** `tests/browser/as_it_is_test.py`, `test_an_operation_that_is_set…` in `saved_answers_test.py`, and `test_a_reversal_leaves_no_repayment…` in `undone_page_test.py` fail with 0.6.
