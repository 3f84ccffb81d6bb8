// An operator's repair waits in a member's data folder until that member has had the leader make
// it. So it takes what it does on one machine: the folder and its passphrase.
#pragma once

#include <filesystem>

#include "group/types.h"
#include "notes/keys.h"
#include "service/clerks/repair.h"

namespace pledger::group {

inline constexpr const char* kRepairFile = "group.repair";

class RepairFile {
 public:
  RepairFile(const std::filesystem::path& data, const notes::Seed& seed);

  Result<std::optional<service::Repair>> load() const;
  // It joins any repair that is still waiting, under a new id.
  Result<> add(service::Repair repair) const;
  // It does nothing if another repair has taken this one's place.
  Result<> remove(const service::Repair& made) const;

 private:
  std::filesystem::path path_;
  crypto::Key key_;
};

}  // namespace pledger::group
