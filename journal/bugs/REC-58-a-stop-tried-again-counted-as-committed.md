# REC-58: a file counted a stop as committed while its new try awaited approval, or was rejected

**Found by** the trial of the record of requests.

**How it showed.** A bank imported a stop, resumed the line, and tried the stop again, which then awaited approval. Importing the file again printed "1 of 1 committed" and exited 0, with the line open. It still did so after the approver had rejected the stop.

**Cause.** The fix of [REC-6](REC-6-a-returned-row-that-was-tried-again.md) took a returned payment for the only row that can have another round after it has committed. A stop or a resumption can too.

**Fix.** One function names those operations, and both of a file's counts follow their rows. A try on another line makes the row a conflict, as its result says.

**Cost.** A file with such rows is read once when it is first asked about, and keeps one entry in memory for each. Its counts wait briefly for the wallet to read its commits, as those of a file of payments do.

**Test.** `RetryingAStop.ItsRowStandsAsTheNewTry` fails without the fix.
