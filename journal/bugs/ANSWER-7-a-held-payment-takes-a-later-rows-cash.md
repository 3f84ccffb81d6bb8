# ANSWER-7: a held payment takes a later row's cash

**Open.** **Found by** the tester of the repairs. Release 0.5 has it too.

**How it shows.** A firm has 110 in cash. Its file has a payment of 70 that awaits approval, and then a draw of 40. At the same moment a second copy pays 70, and its repayment of 60 is refused for lack of cash.
Once approved, the file's payment commits on the cash of the draw below it. Rows should take effect as they would one by one in the file's order, which would refuse that payment.
It is a race, which the tester saw in one of three runs.

**Likely cause.** The draw may pass the held payment because the wallet has enough cash for that payment without it. But the other copy is already spending that cash, and the draw commits all the same.

**Fix.** None has been tried.

**Test.** This form has none. Three more runs of the tester's case did not show it. Nor did about twenty tries that held back each copy's traffic and released it in either order.
