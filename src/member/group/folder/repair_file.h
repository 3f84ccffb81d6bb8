// An operator's repair waits in a member's data folder until that member has had the leader make
// it. So it takes what it does on one machine: the folder and its passphrase.
//
// A repair lapses with the command that asked for it, which holds a lock on the file. Otherwise it
// could end approvals weeks later. Only word of a restore outlasts its command.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "group/types.h"
#include "notes/keys.h"
#include "service/clerks/repair.h"

namespace pledger::group {

inline constexpr const char* kRepairFile = "group.repair";

class RepairFile {
 public:
  struct Asked {
    service::Repair repair;
    Descriptor lock;
  };

  RepairFile(const std::filesystem::path& data, const notes::Seed& seed);

  // What has not lapsed.
  Result<std::optional<service::Repair>> load() const;
  bool is_there() const;
  // It joins any repair that is still waiting, under a new id.
  Result<Asked> add(service::Repair repair) const;
  // The member says this before it sends a repair, and then loads it again. The command asks after
  // it has let go of its lock. So a command that is told no knows that nothing will be made.
  Result<> note_sending() const;
  bool may_be_sent() const;
  // It does nothing if another repair has taken this one's place.
  Result<> remove(const service::Repair& made) const;

 private:
  Result<std::optional<service::Repair>> read() const;
  Descriptor open() const;

  std::filesystem::path path_;
  std::filesystem::path sent_path_;
  crypto::Key key_;
};

}  // namespace pledger::group
