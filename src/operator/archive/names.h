// The names of an archive's objects. docs/developers/storage.md describes what each holds.
#pragma once

#include "ledger/recovery.h"
#include "store/coded/segment.h"

namespace pledger::archive {

inline constexpr const char* kMarkName = "ledger";  // Says whose archive this is.
inline constexpr const char* kGenesisName = "genesis";
inline constexpr const char* kUpdatesFolder = "updates";
inline constexpr const char* kSealsFolder = "seals";

// No object has seals of two groups, and each group is a folder, so one listing finds any seal.
inline constexpr ledger::SealNumber kSealsInGroup = 4096;
constexpr uint64_t group_of(ledger::SealNumber seal) { return seal / kSealsInGroup; }
constexpr ledger::SealNumber last_of_group(uint64_t group) {
  return (group + 1) * kSealsInGroup - 1;
}

// Nothing is ever removed, so after a recovery the archive goes on in a new branch. That takes the
// place of all earlier ones from its first seal on.
struct Branch {
  uint32_t number = 0;
  ledger::Epoch epoch = 0;  // The newest that the archive knew of when it began the branch.
  ledger::SealNumber first = 1;
  auto operator<=>(const Branch&) const = default;
};

struct SealsName {
  Branch branch;
  ledger::SealNumber first = 0;
  ledger::SealNumber last = 0;
  uint32_t copy = 0;  // A damaged object keeps its name, so what replaces it has a higher number.
  auto operator<=>(const SealsName&) const = default;
};

std::string folder_of(const Branch& branch);
std::string folder_of(const Branch& branch, uint64_t group);
std::string name_of(const SealsName& name);
std::string updates_name(uint64_t version);
std::string segment_name(store::SegmentIndex index, const ledger::SegmentHash& hash);
std::string copy_of(const std::string& name, uint32_t copy);

// Each takes the last word of a name, and gives none unless an archive would have written that
// word.
std::optional<Branch> parse_branch(const std::string& word);
std::optional<uint64_t> parse_group(const std::string& word);
std::optional<SealsName> parse_seals_name(const Branch& branch, uint64_t group,
                                          const std::string& word);
std::optional<uint64_t> parse_updates_name(const std::string& word);  // Its version.
// Those of the words that are such names.
std::vector<SealsName> parse_seals_names(const Branch& branch, uint64_t group,
                                         const std::vector<std::string>& words);

}  // namespace pledger::archive
