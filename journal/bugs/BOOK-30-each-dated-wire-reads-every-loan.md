# BOOK-30: each dated wire of a file reads every loan

**Fixed.** **Found by** the tester of the fixes for clerks. The fix of BOOK-26 caused it.

**How it showed.** A line had 10,000 loans. The preview of 1,000 wires that were dated too early took 30 seconds, where it had taken half a second, and other calls waited for up to 3.5 seconds. Sound wires took 8 seconds once those loans owed only fees. The time grew with the rows times the loans.

**Cause.** For each row, `check_was_paid_out` listed and sorted every loan on which anything is owed, and then read them until one was old enough.

**Fix.** `ComingLoans::seek_booked_by` stops at the first loan that was out on the day, and remembers the earliest value date for the rest of the file. It lists the loans that owe only charges only if no open one will do.

**Cost.** A call that is dated before all the loans of its line still reads them all once, in one task.

**Test.** `PaybackDates.AFileThatIsDatedTooEarly…` counts the reads, and failed before.

**The tester of the fix** read it, and uploaded a file with rows dated before, on and after the first loan's day. Only the first kind was bad. The time was not measured again.
