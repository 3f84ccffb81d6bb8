# OPS-56: a command's output replaced a device or a pipe

**Found by** the trial of disks, as a lead.

**How it showed.** `pledger import --result` with a named pipe put a file in the pipe's place, and its reader got nothing. For root, `/dev/stdout` or `/dev/null` would have been replaced for the whole machine.

**Cause.** Every file is written as a draft, which is then renamed over whatever has the name.

**Fix.** `write_file` refuses a device, a pipe, a socket and a link to a standard stream, and says to name a file. An import's rows are entered by then, and running it again only saves the result.

**Not chosen.** Following links would let whoever owns a data folder steer what root's commands write. So an operator's own link to `/dev/stdout` is replaced like any link to a file, while the output is redirected to one.

**Cost.** A command can no longer be pointed at `/dev/null` or a pipe. It must save a file.

**Test.** `Files.APipeOrAStandardStreamIsNotReplacedByAFile` fails without the fix.
