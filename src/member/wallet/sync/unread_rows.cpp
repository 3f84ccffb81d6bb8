#include "wallet/sync/unread_rows.h"

#include "notes/watermark.h"

namespace pledger::wallet {

void UnreadRows::add(ledger::Position position, std::optional<Cue> cue) {
  rows_[position] = cue;
  if (!cue || cue->is_enforced) return;
  Run& run = runs_[cue->sender];
  if (run.length >= notes::kWatermarksThatConvince) return;
  run = cue->watermark ? Run{run.length == 0 ? position : run.first, run.length + 1} : Run{};
}

bool UnreadRows::is_believed(ledger::Position position, const Cue& cue) const {
  if (cue.is_enforced) return cue.watermark.has_value();
  const Run& run = runs_.at(cue.sender);
  return cue.watermark && run.length >= notes::kWatermarksThatConvince && run.first <= position;
}

std::optional<CutsByBank> UnreadRows::unread_cuts() const {
  CutsByBank cuts;
  for (const auto& [position, cue] : rows_) {
    if (!cue) return std::nullopt;
    notes::Amount& sum = cuts[cue->sender];
    sum = is_believed(position, *cue) ? std::min(sum + *cue->watermark, notes::kMaxAmount)
                                      : notes::kMaxAmount;
  }
  return cuts;
}

}  // namespace pledger::wallet
