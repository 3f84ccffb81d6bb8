# SHEET-33: a file that a spreadsheet had saved again resumed a stopped line

**Found by** the tester of the record of requests. It is fixed for resumptions.

**How it showed.** A bank imported the resumption `000417`, and later stopped the line. The same file, saved by a spreadsheet with the reference `417`, committed and lifted the stop.

**Cause.** Only rows with an amount were compared with earlier requests, in the belief that doing any other twice changes nothing. A stop or a resumption does, once the opposite has come between.

**Fix.** Resumptions are compared too.

**Cost.** A file with a resumption waits for its turn and for the history to be read, and so do the stops in it. A resumption has no amount to tell it apart, so one whose serial number equals an earlier one's reference is refused, and its file with it, until the clerk states that it differs.

**What is left.** A stop with a respelt reference still stops the line again. Comparing it would hold every file of stops until the whole history had been read, and a late stop is worse than one too many.

**Tests.** `LookalikeSwitch.AResumptionThatWasRespeltDoesNotLiftALaterStop` fails without the fix. `AStopThatWasRespeltDoesNotStopTheLineAgain` is expected to fail.
