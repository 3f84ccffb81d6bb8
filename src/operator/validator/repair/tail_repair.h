#pragma once

#include "validator/history/archive_reader.h"

namespace pledger::validator {

// A validator that meets a damaged seal after its checkpoint starts from the seal before, and asks
// its peers for the rest. If they all have the same damage, this mends it from the archives.
class TailRepair {
 public:
  TailRepair(Context& context, std::shared_ptr<store::Archive> archive, Task on_repaired)
      : context_(context), archive_(std::move(archive)), on_repaired_(std::move(on_repaired)) {}

  // Nothing has brought the seal after this one for some time.
  void stuck_at(const ledger::SealHeader& head);

 private:
  Context& context_;
  std::shared_ptr<store::Archive> archive_;
  Task on_repaired_;
  ArchiveReader archives_{context_};
  ledger::SealNumber told_of_ = 0;
  bool is_busy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
