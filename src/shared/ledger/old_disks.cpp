#include "ledger/old_disks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/codec.h"

namespace pledger::ledger {
namespace {

// An act's title puts "remove" before it. Acts on the ledger hold these words, so they are fixed.
constexpr std::string_view kBoundWords = "the bound on old disks, and set it to ";

// In the order in which they were chosen.
std::vector<uint16_t> chosen_bounds(const Fields& fields) {
  std::vector<uint16_t> bounds;
  for (uint64_t number = 0, count = count_changes(fields); number < count; ++number) {
    const Bytes* bytes = fields.find({kSystem, kValidatorChangesField, encode(number)});
    const auto change = decode<ValidatorChange>(*bytes);
    if (const auto bound = change ? bound_in(*change) : std::nullopt) bounds.push_back(*bound);
  }
  return bounds;
}

size_t fewest_that_can_start(size_t fewest_voters, std::span<const uint16_t> bounds) {
  uint16_t lowest = largest_minority(fewest_voters);
  for (const uint16_t bound : bounds) lowest = std::min(lowest, bound);
  return needed_for_cold_start(fewest_voters, lowest);
}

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
  const std::vector<uint16_t> bounds = chosen_bounds(fields);
  return {.chosen = bounds.empty() ? std::nullopt : std::optional(bounds.back()),
          .cap = std::min<uint16_t>(largest_minority(voters),
                                    fewest_that_can_start(fewest, bounds) - 1)};
}

size_t growth_limit(size_t fewest, const Fields& fields) {
  return 2 * fewest_that_can_start(fewest, chosen_bounds(fields));
}

Result<> check_growth(size_t voters_before, size_t voters, size_t limit) {
  if (voters <= std::max(voters_before, limit)) return {};
  return fail("bad_proposal",
              fmt::format("this ledger may have at most {} validators, and not {}, since {} old "
                          "disks of its smallest set could otherwise reverse a commit while in a "
                          "minority; remove validators in the same act",
                          std::max(voters_before, limit), voters, limit / 2));
}

Result<> check_growth(const Charter& charter, const Fields& fields, const WantedValidators& after) {
  const SharedSet set = advanced(ValidatorSet::of_founders(charter), fields);
  const size_t wanted = WantedValidators(charter, fields).ids().size();
  if (after.ids().size() <= wanted) return {};
  return check_growth(set->voters().size(), after.ids().size(),
                      growth_limit(std::min(set->fewest_voters(), wanted), fields));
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
