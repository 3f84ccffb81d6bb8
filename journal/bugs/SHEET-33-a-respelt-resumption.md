# SHEET-33: a file that a spreadsheet had saved again resumed a stopped line

**Found by** the trial of the record of requests.

**How it showed.** A bank imported the resumption `000417`, and later stopped the line. The same file, saved by a spreadsheet with the reference `417`, committed and lifted the stop.

**Cause.** Only rows with an amount were compared with earlier requests, in the belief that doing any other twice changes nothing. A stop or a resumption does, once the opposite has come between.

**Fix.** Resumptions are compared too.

**Cost.** A file with a resumption waits for its turn and for the history to be read, and so do the stops in it. A resumption has no amount to tell it apart, so one whose serial number equals an earlier one's reference is refused, and its file with it, until the clerk states that it differs.

**Stops.** They were at first left out, since comparing them would hold every file of stops until the whole history had been read. But a stop can only be like another stop. So a file of stops asks the store for stops alone, passes over open files that have none, and waits for no other upload's turn.

**Tests.** `LookalikeSwitch.AResumptionThatWasRespeltDoesNotLiftALaterStop` and `AStopThatWasRespeltDoesNotStopTheLineAgain` fail without the fixes.
