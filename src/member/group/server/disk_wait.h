// What a member does when it cannot read its disk as it starts. The fault may pass, and the other
// two may share it.
#pragma once

#include "group/disk.h"
#include "group/server/office.h"

namespace pledger::group {

// Listens to the others and tries the disk again, for some seconds. Returns what is still in doubt:
// nothing if the others can replace what cannot be read, and otherwise all.
Result<store::Doubt> wait_for_disk(Disk& disk, const MemberFile& file, const Member& member,
                                   const std::string& listen_host, LinkOptions options);

}  // namespace pledger::group
