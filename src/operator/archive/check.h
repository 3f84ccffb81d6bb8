// Reads an archive's objects back from its storage, and finds what is lost, repeated or damaged.
#pragma once

#include "archive/contents.h"

namespace pledger::archive {

struct SealRange {
  ledger::SealNumber first = 0;
  ledger::SealNumber last = 0;
  bool operator==(const SealRange&) const = default;
};

struct Findings {
  uint64_t objects = 0;
  uint64_t bytes = 0;
  std::vector<SealRange> lost;                // No sound object has these seals.
  std::vector<std::string> damaged;           // What is wrong with each such object.
  std::vector<std::string> repeated;          // Sound objects whose seals another object has too.
  std::optional<ledger::CodedHistory> coded;  // The last record among the seals that it read.
};

// Is told the size of each object as it is read, and ends the check by an error.
using OnObject = std::function<Result<>(ledger::SealNumber last, size_t bytes)>;

// Reads every object of these seals. It fails only if the storage cannot be reached.
Result<Findings> check_seals(Contents& contents, SealRange range, const OnObject& on_object = {});

// What is wrong with the other objects: the mark, the genesis, the newest list of validators, and
// the descriptions of the segments that `coded` records.
Result<std::vector<std::string>> check_other_objects(Contents& contents,
                                                     const ledger::Genesis& genesis,
                                                     const ledger::CodedHistory& coded);

struct Checked {
  ledger::SealNumber last = 0;
  Findings seals;
  std::vector<std::string> others;
  bool is_whole() const { return seals.lost.empty() && others.empty(); }
};

// Both of those, up to the newest seal that the storage is known to have had.
Result<Checked> check_all(Contents& contents, const ledger::Genesis& genesis,
                          const OnObject& on_object = {});

}  // namespace pledger::archive
