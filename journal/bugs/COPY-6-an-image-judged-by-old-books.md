# COPY-6: an image that started in an outage judged by its old books

**Fixed.**

**Found by** the tester of disks.

**How it showed.** INV-1042 was drawn after the image was made. The image took `INV 1042` for the same amount, and the confirmation drew it too. A wire that it took paid a loan's fee and interest a second time.

**Cause.** Lookalikes were sought, and wires split, only at entry, when the image lacked the first request.

**Fix.** The confirmation looks again, and withdraws an early entry that looks like a request which the store had forgotten. Such a request is known by having no clerk.
A likeness that the clerk was asked about at entry is left alone. Wires are now split in their turn, which is BOOK-1's fix.

**Cost.** An early entry that truly differs from a forgotten request, or from another copy's, is withdrawn too. Its clerk can try it again.

**Test.** `OldImageInAnOutage.ALookalikeOfWhatItHadForgottenIsWithdrawn`, which failed before the fix. Both of the row's scripts pass.

**The tester of the fix** found that the confirmation looked only at a pair's draw. INV-1042 had been paid from cash, the image took the draw-and-pay `INV 1042`, and the invoice was paid twice.
It now looks at both halves, as the entry does. `OldImageInAnOutage.SoIsAPairWhosePaymentAloneHasALookalike` failed before that.

The same tester found that the rest of an unfinished file got no second look, so its last row drew a forgotten 50,000 again. Such a row is now turned away in its turn, and the file's result says why. A clerk who means it enters it anew.
`OldImageWithAFile.ALaterRowThatLooksLikeAForgottenRequestIsTurnedAway` failed before that.
