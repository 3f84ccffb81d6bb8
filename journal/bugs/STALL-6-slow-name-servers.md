# STALL-6: a silent name, or a slow name server, cut a part off from all others

**Found by** the trial of the path between wallets and validators, with name servers of its own.

**How it showed.** After a site was lost with its zone, a restarted validator, relay or wallet reached none of its healthy peers. With the first of two name servers down, every lookup
succeeded after 5 s, and no new connection was ever made.

**Cause.** Asio runs a loop's lookups one after another on one thread, so a silent name held up the rest. A lookup counted against a dial's patience of 2 to 5 s, and its late answer was thrown away.

**Fix.** `NameLookup` gives each name its own thread, with one lookup under way at a time, and keeps the last answer for the whole process. A dial waits 200 ms for a fresh answer, so that a moved name is
followed at once, and then takes the last one. With none, it waits, and an answer that comes too late serves the next dial.

**Not chosen.** Starting a dial's clock only after its lookup would have changed five callers, and every reconnection would still take 5 s.

**What is left.** A command has no earlier answer. So while every lookup takes 5 s, `pledger status` calls the validators down unless it is given `--wait`. That was fixed as [TOOL-18](TOOL-18-status-blamed-validators-for-a-slow-name-server.md).

**Tests.** Three `SlowNames` tests failed before, and a fourth checks that a moved name is still followed.
