#include "contracts/pool/api/retried_setbacks.h"

namespace pledger::service {

void RetriedSetbacks::begin(const RequestState& state, std::vector<Setback> setbacks,
                            const std::optional<ImportId>& retry) {
  const RequestName name = filing_name(state.request);
  end(name);
  std::erase_if(setbacks,
                [&](const Setback& each) { return ending_of(each.request, state).has_value(); });
  if (setbacks.empty()) return;
  Round& round = rounds_[name] = {std::move(setbacks)};
  if (state.is_held) round.held_for = state.clerk;
  round.retry = retry;
  count(round, 1);
}

void RetriedSetbacks::on_hold_ended(const RequestName& name) {
  const auto found = rounds_.find(name);
  if (found == rounds_.end()) return;
  count(found->second, -1);
  found->second.held_for.reset();
  count(found->second, 1);
}

void RetriedSetbacks::end(const RequestName& name) {
  if (const auto round = rounds_.extract(name)) count(round.mapped(), -1);
}

Import RetriedSetbacks::left_open_in(Import import) const {
  const auto found = counts_.find(import.id);
  if (found == counts_.end()) return import;
  const Tally& failed = found->second.failed;
  import.tally.refused -= failed.refused;
  import.tally.rejected -= failed.rejected;
  import.tally.conflicts -= failed.conflicts;
  return import;
}

std::map<std::string, uint32_t> RetriedSetbacks::held_by_clerk(const ImportId& id) const {
  const auto found = counts_.find(id);
  return found != counts_.end() ? found->second.held_by_clerk : Counts().held_by_clerk;
}

std::optional<ImportId> RetriedSetbacks::retry_of(const ImportId& id) const {
  const auto found = counts_.find(id);
  if (found == counts_.end()) return std::nullopt;
  for (const auto& [retry, rows] : found->second.by_retry) {
    if (rows > 0) return retry;
  }
  return std::nullopt;
}

void RetriedSetbacks::count(const Round& round, int change) {
  for (const Setback& setback : round.setbacks) {
    Counts& counts = counts_[setback.import];
    counts.failed[setback.ending] += change;
    if (round.held_for) counts.held_by_clerk[*round.held_for] += change;
    if (round.retry) counts.by_retry[*round.retry] += change;
    if (counts.failed.final() == 0) counts_.erase(setback.import);
  }
}

}  // namespace pledger::service
