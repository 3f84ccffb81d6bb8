# CREDIT-5: a wire paid the wrong loans

**Fixed. Found by** the testers of banks' files and of outside formats, on release 0.7.

**How it showed.** "Invoices 101, 102, 103" paid only the first. A reference that was cut between two of three lines was missed. A year and a purchase order's number were taken for invoices. A statement that listed its newest wire first changed the interest.

**Cause.** The wallet looked up every word that might be a reference, and ignored whatever it did not find. It booked in the file's order.

**Fix.** `names_in_text` reads from left to right, and accounts for every number. It is a loan, or plainly something else, or an invoice that is missing, or a stray. A missing invoice makes the credit wait, and a stray does unless the credit is just what the named loans owe. A structured document of another type than an invoice makes it wait. A file's credits are judged and booked by their value dates.

**What we did not do.** The rule "one loan and no other number" alone would have held "invoice INV-7 dated 2027-01-05" and "INV-7, 1/3", which are ordinary. So dates, instalments, orders and the credit's own amount count as explained.

**Cost.** A part payment waits if its text has a number that the wallet does not understand. The words that announce a number are mostly English. Waiting entries are no longer listed in the order of their file.

**Tests.** `InvoiceNames`, and `DoubtfulCredits.AnOrdersNumberIsNoInvoice` and `AFileIsBookedByValueDate`.
