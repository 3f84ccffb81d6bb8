#include "archive/names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace pledger::archive {
namespace {

// Zeros stand for numbers that are missing or malformed. The callers write the name again, and so
// find that out.
std::array<uint64_t, 3> numbers_in(const std::string& word) {
  const std::vector<std::string> parts = absl::StrSplit(word, absl::ByAnyChar("-."));
  std::array<uint64_t, 3> numbers{};
  for (size_t at = 0; at < std::min(parts.size(), numbers.size()); ++at) {
    if (!absl::SimpleAtoi(parts[at], &numbers[at])) numbers[at] = 0;
  }
  return numbers;
}

}  // namespace

std::string folder_of(const Branch& branch) {
  return fmt::format("{}/{:04}-{:04}-{:012}", kSealsFolder, branch.number, branch.epoch,
                     branch.first);
}

std::string folder_of(const Branch& branch, uint64_t group) {
  return fmt::format("{}/{:09}", folder_of(branch), group);
}

std::string name_of(const SealsName& name) {
  return copy_of(fmt::format("{}/{:012}-{:012}", folder_of(name.branch, group_of(name.first)),
                             name.first, name.last),
                 name.copy);
}

std::string updates_name(uint64_t version) {
  return fmt::format("{}/{:020}", kUpdatesFolder, version);
}

std::string segment_name(store::SegmentIndex index, const ledger::SegmentHash& hash) {
  return fmt::format("segments/{:09}/{:012}-{}", group_of(index), index, to_hex(hash));
}

std::string copy_of(const std::string& name, uint32_t copy) {
  return copy == 0 ? name : fmt::format("{}.{}", name, copy);
}

std::optional<Branch> parse_branch(const std::string& word) {
  const auto [number, epoch, first] = numbers_in(word);
  const Branch branch{static_cast<uint32_t>(number), static_cast<ledger::Epoch>(epoch), first};
  if (first == 0 || !folder_of(branch).ends_with('/' + word)) return std::nullopt;
  return branch;
}

std::optional<uint64_t> parse_group(const std::string& word) {
  const uint64_t group = numbers_in(word).front();
  if (!folder_of({}, group).ends_with('/' + word)) return std::nullopt;
  return group;
}

std::optional<SealsName> parse_seals_name(const Branch& branch, uint64_t group,
                                          const std::string& word) {
  const auto [first, last, copy] = numbers_in(word);
  const SealsName name{branch, first, last, static_cast<uint32_t>(copy)};
  const bool is_in_place =
      branch.first <= first && first <= last && group_of(first) == group && group_of(last) == group;
  if (!is_in_place || !name_of(name).ends_with('/' + word)) return std::nullopt;
  return name;
}

std::optional<uint64_t> parse_updates_name(const std::string& word) {
  const auto [version, copy, unused] = numbers_in(word);
  if (!copy_of(updates_name(version), copy).ends_with('/' + word)) return std::nullopt;
  return version;
}

std::vector<SealsName> parse_seals_names(const Branch& branch, uint64_t group,
                                         const std::vector<std::string>& words) {
  std::vector<SealsName> names;
  for (const std::string& word : words) {
    if (const auto name = parse_seals_name(branch, group, word)) names.push_back(*name);
  }
  return names;
}

}  // namespace pledger::archive
