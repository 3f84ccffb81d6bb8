# ROW-6: a retry took a draw-and-pay whose draw had been corrected

**Found by** the tester of the fixes of spreadsheets and recoveries.

**How it showed.** A file's draw-and-pay of 50,000 was refused. A later file stated its reference as a plain draw of 5,000, or a clerk tried the draw by hand with 25,000, which was refused too.
Once there was room, "Retry refused rows" on the first file drew and paid 50,000.

**Cause.** A draw-and-pay is two requests, and ROW-1's rule of the last word was applied only to the payment.

**Fix.** An upload of a draw-and-pay takes the last word on both halves, and a retry needs it on both. The list of setbacks and the preview use the same rule. To upload the first file again goes back to the pair.

**Cost.** An upload looks up each pair's draw once more, and so does a retry for each pair that failed. That was not timed.

**Tests.** The three `CorrectedRows.APair*`.

**Two leads** of the tester of the last fixes are untried. A refused draw-and-pay that is restated as a plain draw of the same amount was once still paid by the old file's retry. And by reading, `is_last_stated` lets a row be tried again if both it and its correction were turned away.
