#include "ledger/old_disks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/codec.h"

namespace pledger::ledger {
namespace {

// An act's title puts "remove" before it. Acts on the ledger hold these words, so they are fixed.
constexpr std::string_view kBoundWords = "the bound on old disks, and set it to ";

}  // namespace

Result<> check_bound(uint16_t old_disks, size_t voters) {
  if (old_disks <= largest_minority(voters)) return {};
  return fail("bad_bound",
              fmt::format("{} validators can allow for at most {} old disks, and not {}", voters,
                          largest_minority(voters), old_disks));
}

OldDisks old_disks_of(const ValidatorSet& set, const Fields& fields) {
  return old_disks_of(set.voters().size(), set.fewest_voters(), fields);
}

OldDisks old_disks_of(size_t voters, size_t fewest, const Fields& fields) {
  OldDisks old_disks;
  uint16_t lowest = largest_minority(fewest);
  for (uint64_t number = 0, count = count_changes(fields); number < count; ++number) {
    const Bytes* bytes = fields.find({kSystem, kValidatorChangesField, encode(number)});
    const auto change = decode<ValidatorChange>(*bytes);
    if (const auto bound = change ? bound_in(*change) : std::nullopt) {
      old_disks.chosen = bound;
      lowest = std::min(lowest, *bound);
    }
  }
  old_disks.cap =
      std::min<uint16_t>(largest_minority(voters), needed_for_cold_start(fewest, lowest) - 1);
  return old_disks;
}

ValidatorChange change_of_bound(uint16_t old_disks) {
  return {.remove = {std::string(kBoundWords) + std::to_string(old_disks)}};
}

std::optional<uint16_t> bound_in(const ValidatorChange& change) {
  uint32_t bound = 0;
  const bool is_bound = change.add.empty() && change.remove.size() == 1 &&
                        change.remove[0].starts_with(kBoundWords) &&
                        absl::SimpleAtoi(change.remove[0].substr(kBoundWords.size()), &bound) &&
                        change.remove == change_of_bound(bound).remove;
  return is_bound ? std::optional<uint16_t>(bound) : std::nullopt;
}

}  // namespace pledger::ledger
