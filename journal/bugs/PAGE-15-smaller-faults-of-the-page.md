# PAGE-15: smaller faults of the page

These were found in a browser. This file has those about uploads, joining, governance, messages, consents and hosts. Those about loans are recorded with their own fixes.

| How it showed | Fix | Test |
| --- | --- | --- |
| Enter did nothing if it was clicked straight after typing the expected total | The typing's end redrew the preview between the press and the release. The preview now stays until there is something new to show | `saved_answers_test.py` |
| Remembered columns stuck to a new file of the same name | Only what the clerk typed stays | The same |
| Nothing led back to a new layout's questions | **Change your answers** does, and **Change the saved answers** is on every refusal | The same |
| If Enter's answer was lost, the page said only that the wallet cannot be reached | It says to press Enter again, and why that is safe | The same |
| Two banks that pressed "Propose again" together split the signatures | Of two posts of one measure, every page offers only the one with more signatures, or else the lower hash. A proposal's id is random, so they cannot be one proposal | `proposals_test.py` |
| A voided proposal offered to admit firms that are members | It offers only the others | The same |
| The joining sheet was fetched once | It is fetched again until it comes | `joining_page_test.py` |
| Banners sent a firm that is not yet admitted to a Clerks screen that it lacked | It has that screen while a restore or a recovery awaits confirmation | The same |
| A recovery's list showed a grant twice, and an act as $0.00 | A request that was answered and is dropped has one row, and an act has no amount | `as_it_is_test.py`, with a made-up list |
| "José" was refused by a message that allows letters | The message names the letters. Names stay ASCII, so that no clerk's can be made to look like another's | |
| Messages were the parser's own, as in "The expect rows must be a whole number from 0 to 4294967295" | The page uses its own names for fields, and drops a bound that only a program could reach | `saved_answers_test.py` |
| The page did not say what to do about an only approver who will not consent to her removal | The refusal names `end-approvals`. The consent stays, or one administrator could be both clerks | `oversight_test.py` |
| A host's restore of a wallet was not in its audit trail | The restore writes an entry that names the backup | `joining_page_test.py` |
| A hosted firm's Backups card showed the host's folder | It says "at your host" | The same |
