// What the outbox keeps on disk, and how it carries on from there after a restart.
#include "wallet/outbox.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kAttemptsTable = "attempts";  // By leaf.

}  // namespace

Result<std::vector<Attempt>> Outbox::load() const {
  auto rows = parts_.store.list_as<Attempt::Saved>(kAttemptsTable);
  if (!rows) return fail(rows.error());
  std::vector<Attempt> attempts;
  for (Attempt::Saved& saved : *rows) {
    std::vector<plan::Piece> inputs;
    inputs.reserve(saved.effects.spent.size());
    for (const notes::PieceId& id : saved.effects.spent)
      inputs.push_back(parts_.holdings.piece(id));
    attempts.push_back(revive(std::move(saved), std::move(inputs)));
  }
  return attempts;
}

void Outbox::adopt(Attempt attempt) {
  by_leaf_.emplace(attempt.saved->leaf, attempt.job.id);
  attempts_.emplace(attempt.job.id, std::move(attempt));
}

// Without its proof, an attempt is made again from the same pieces and markers, so that only one
// of the two can commit.
void Outbox::wake() {
  const pool::State& state = *parts_.follower.head()->pool;
  std::vector<Id> barred;
  for (auto& [id, attempt] : attempts_) {
    if (attempt.saved->transaction) {
      attempt.transaction = attempt.saved->transaction;
      send(attempt);
      continue;
    }
    superseded_.emplace(attempt.saved->leaf, attempt.saved->effects);
    const auto is_barred = [&](const pool::Decision& decision) {
      const Operation operation = decision.request.operation;
      return pool::bar(state.terms().frozen, *parts_.follower.self(), operation).has_value();
    };
    if (attempt.job.refuses || std::ranges::any_of(attempt.decisions, is_barred)) {
      barred.push_back(id);
    } else {
      ++parts_.counters.proofs_again;
      prepare(attempt, false);
    }
  }
  for (const Id id : barred) drop(id);
}

void Outbox::save(Attempt& attempt, Attempt::Saved saved) {
  unsave(attempt);
  by_leaf_.emplace(saved.leaf, attempt.job.id);
  parts_.store.put(kAttemptsTable, encode(saved.leaf), encode(saved));
  attempt.saved = std::move(saved);
}

const pool::Effects* Outbox::effects_of(const ledger::TreeHash& leaf) const {
  if (const auto id = by_leaf_.find(leaf); id != by_leaf_.end()) {
    return &attempts_.at(id->second).saved->effects;
  }
  const auto earlier = superseded_.find(leaf);
  return earlier != superseded_.end() ? &earlier->second : nullptr;
}

void Outbox::unsave(const Attempt& attempt) {
  if (!attempt.saved) return;
  by_leaf_.erase(attempt.saved->leaf);
  parts_.store.erase(kAttemptsTable, encode(attempt.saved->leaf));
}

}  // namespace pledger::wallet
