// The engine's reading of the feed, which alone changes notes, answers and history on disk.
#include "wallet/engine.h"

namespace pledger::wallet {
namespace {

// A member's opening may take many transactions, which make one line.
void add_line(std::vector<HistoryEntry>& lines, HistoryEntry line) {
  const auto opens = [](const HistoryEntry& e) { return std::holds_alternative<Opening>(e.what); };
  if (!lines.empty() && opens(lines.back()) && opens(line)) {
    line.change += lines.back().change;
    lines.pop_back();
  }
  lines.push_back(std::move(line));
}

}  // namespace

bool Engine::made(const ledger::ScanRow& row) const {
  return outbox_->effects_of(row.leaf) != nullptr;
}

void Engine::on_seal(const SealView& seal, std::span<const Finding> findings) {
  const bool has_new_terms = judged_under_ && judged_under_ != seal.pool;
  if (has_new_terms) judged_under_ = nullptr;
  std::vector<HistoryEntry> lines;
  for (const Finding& finding : findings) {
    const auto effects = read(seal, finding);
    if (!effects) continue;
    const uint64_t time_ms = seal.header.unix_time_ms;
    auto entries = entries_of(*effects, finding.position, time_ms, holdings_.total());
    apply(finding, *effects);
    for (HistoryEntry& entry : entries) {
      if (const auto* decision = std::get_if<pool::Decision>(&entry.what)) {
        entry.clerk = parts_.book.archive(*decision, finding.position, time_ms);
      }
      add_line(lines, std::move(entry));
    }
  }
  record_history(seal, std::move(lines));
  if (has_new_terms || !findings.empty()) dispatch_soon();
}

std::optional<pool::Effects> Engine::read(const SealView& seal, const Finding& finding) const {
  const notes::MemberId self = follower_->self()->id;
  if (finding.sender != self) {
    return pool::read_received(*seal.pool, viewing_key_, self, finding.sender, *finding.scan);
  }
  if (const pool::Effects* effects = outbox_->effects_of(finding.scan->leaf)) return *effects;
  if (finding.detail == nullptr) return std::nullopt;  // Another contract's listener made it.
  return pool::read_own(*seal.pool, viewing_key_, self, *finding.scan, *finding.detail);
}

void Engine::apply(const Finding& finding, const pool::Effects& effects) {
  std::optional<plan::Job> job;
  if (!effects.spent.empty() || !effects.decisions.empty()) {
    // Another copy's transaction may take pieces and requests that this one was counting on.
    if (!outbox_->is_attempt(finding.scan->leaf)) judged_under_ = nullptr;
    job = outbox_->on_sealed(finding.scan->leaf, effects, finding.position);
  }
  if (job) planner_.finish(*job);
  for (const notes::PieceId& id : effects.spent) {
    const auto piece = holdings_.spend(id, *follower_);
    if (piece && !job) planner_.remove(*piece);
  }
  for (const plan::Piece& piece : holdings_.add(finding.position, effects.notes, *follower_)) {
    planner_.add(piece);
  }
}

void Engine::record_history(const SealView& seal, std::vector<HistoryEntry> entries) {
  if (entries.empty()) return;
  for (const HistoryEntry& entry : entries)
    parts_.store.append(to_row(entry, seal.pool->registry()));
  if (!parts_.observers.on_history) return;
  parts_.ports.loop.post(lifetime_.guard([this, entries = std::move(entries)] {
    for (const HistoryEntry& entry : entries) parts_.observers.on_history(entry);
  }));
}

}  // namespace pledger::wallet
