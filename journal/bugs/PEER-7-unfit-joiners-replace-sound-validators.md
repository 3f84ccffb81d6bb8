# PEER-7: joiners that cannot serve replace sound validators

**Open. Found by** the tester of the core and the record, on release 0.5.

**How it showed.** One act replaced three validators by three whose peer ports were still closed. Joiners dial the older validators, so they caught up, became the voters, and could elect nobody. Nothing committed, so no act could call the change off. Three joiners with less room than `disk_reserve_mib` stopped the ledger too. And when the leader was replaced by a joiner that the other two blocked, `status --gone` succeeded within 3 s, though the margin had fallen from 1 to 0.

**Cause.** `Reconfiguration::objection_to` and `Leader::change_voters` ask only whether the present leader hears each new voter, and `LinkWatch::unlinked` covers only present voters. A joiner reports `Replica::is_current`, which leaves out the disk's room.

**Fix to try.** Report each member's missing links to the next voters in `ChangeReport`, and object while a joiner lacks one to a next voter that answers. Have a joiner report all that `ready` needs, apart from being a voter.

**Test.** `bug_PEER_7_*` in `tests/bugs`, which is expected to fail. It has the case of the disks. Those of the links have no test.
