#include "validator/recovery/log_choice.h"

#include <set>

namespace pledger::validator {
namespace {

size_t operators_holding(const ledger::ValidatorSet& set, const Testimonies& logs,
                         order::Index index, const order::Entry& entry) {
  std::set<std::string_view> operators;
  for (const auto& [id, log] : logs) {
    const auto rest = log.entries_from(index);
    if (!log.blank && log.base.index < index && !rest.empty() && rest.front() == entry)
      operators.insert(set.ever()[id].info.operator_name);
  }
  return operators.size();
}

bool is_command(const order::Entry& entry) {
  return std::holds_alternative<order::Command>(entry.payload);
}

// None if this log must give way. It does if it has only consensus's own entries to lose, or if
// fewer hold its entry than another of the same term, of which no sound leader makes two.
std::optional<ledger::ValidatorIds> opponents_of(const ledger::ValidatorSet& set,
                                                 const Testimonies& logs, const Testimony& best,
                                                 std::span<const ValidatorId> rivals,
                                                 order::Index after) {
  ledger::ValidatorIds opponents;
  for (const ValidatorId id : rivals) {
    const std::optional<order::Index> index = first_difference(best, logs.at(id), after);
    if (!index) continue;
    const auto own = best.entries_from(*index);
    const auto theirs = logs.at(id).entries_from(*index);
    const size_t with = operators_holding(set, logs, *index, own.front());
    const size_t against = operators_holding(set, logs, *index, theirs.front());
    if (with > against || std::ranges::none_of(theirs, is_command)) continue;
    if (std::ranges::none_of(own, is_command) ||
        (with < against && own.front().term == theirs.front().term)) {
      return std::nullopt;
    }
    if (std::ranges::any_of(theirs, has_requests)) opponents.push_back(id);
  }
  std::ranges::sort(opponents);
  return opponents;
}

}  // namespace

std::optional<order::Index> first_difference(const Testimony& one, const Testimony& other,
                                             order::Index after) {
  const order::Index first = std::max({after, one.base.index, other.base.index}) + 1;
  const auto ones = one.entries_from(first);
  const auto others = other.entries_from(first);
  const auto [here, there] = std::ranges::mismatch(ones, others);
  if (here == ones.end() || there == others.end()) return std::nullopt;
  return first + (here - ones.begin());
}

LogChoice choose_log(const ledger::ValidatorSet& set, const Testimonies& logs, order::Point head) {
  std::vector<ValidatorId> ranked;
  for (const auto& [id, log] : logs) {
    if (!log.blank && (log.base.index > head.index || log.passes_through(head)))
      ranked.push_back(id);
  }
  std::ranges::sort(ranked, [&](ValidatorId one, ValidatorId other) {
    const Testimony& first = logs.at(one);
    const Testimony& second = logs.at(other);
    if (first.last() != second.last()) return order::is_behind(second.last(), first.last());
    return std::pair(first.base.index, one) < std::pair(second.base.index, other);
  });
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    auto opponents = opponents_of(set, logs, logs.at(ranked[rank]),
                                  std::span(ranked).subspan(rank + 1), head.index);
    if (opponents) return {ranked[rank], std::move(*opponents)};
  }
  return {};
}

}  // namespace pledger::validator
