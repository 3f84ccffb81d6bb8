#include "validator/batches/body_store.h"

namespace pledger::validator {
namespace {

// After this, a body is fetched again if an entry names it.
constexpr Duration kLooseLifetime = std::chrono::seconds(5);

}  // namespace

void BodyStore::add(const BodyCopy& copy, std::optional<PreparedBatch> records, Instant now) {
  if (!held_.try_emplace(copy.id, Held{copy.body, std::move(records)}).second) return;
  bytes_ += copy.body->batch.size();
  loosen(copy.id, now);
}

SharedBody BodyStore::find(const BodyId& id) const {
  const auto found = held_.find(id);
  return found == held_.end() ? nullptr : found->second.body;
}

std::span<const ledger::Prepared> BodyStore::records_of(const BodyId& id) const {
  const auto found = held_.find(id);
  if (found == held_.end() || !found->second.records) return {};
  return found->second.records->records;
}

bool BodyStore::is_loose(const BodyId& id) const {
  const auto found = held_.find(id);
  return found != held_.end() && found->second.entries == 0;
}

bool BodyStore::is_named_only_through(const BodyId& id, order::Index index) const {
  const auto found = held_.find(id);
  return found != held_.end() && found->second.entries > 0 && found->second.last_entry <= index;
}

std::vector<BodyId> BodyStore::loose() const {
  std::vector<BodyId> ids;
  for (const auto& [since, id] : loosened_) {
    if (is_loose(id) && held_.at(id).loose_since == since) ids.push_back(id);
  }
  return ids;
}

void BodyStore::name(order::Index index, std::vector<BodyId> ids) {
  PLEDGER_CHECK(named_.empty() || named_.rbegin()->first < index);
  for (const BodyId& id : ids) {
    Held& held = held_.at(id);
    held.last_entry = index;
    if (held.entries++ == 0) loose_bytes_ -= held.body->batch.size();
  }
  if (!ids.empty()) named_[index] = std::move(ids);
}

void BodyStore::truncate_from(order::Index index, Instant now) {
  for (auto entry = named_.lower_bound(index); entry != named_.end(); entry = named_.erase(entry)) {
    for (const BodyId& id : entry->second) {
      if (--held_.at(id).entries == 0) loosen(id, now);
    }
  }
}

void BodyStore::drop_through(order::Index index) {
  while (!named_.empty() && named_.begin()->first <= index) {
    for (const BodyId& id : named_.begin()->second) {
      if (--held_.at(id).entries == 0) erase(id);
    }
    named_.erase(named_.begin());
  }
}

CommittedBody BodyStore::take(const BodyId& id) {
  Held& held = held_.at(id);
  PLEDGER_CHECK(held.entries > 0);  // Only what the log holds is replayed.
  return {id, held.body, std::exchange(held.records, std::nullopt)};
}

void BodyStore::forget_old(Instant now) {
  const Instant time = now - kLooseLifetime;
  for (; !loosened_.empty() && loosened_.front().first < time; loosened_.pop_front()) {
    const auto& [since, id] = loosened_.front();
    if (!is_loose(id) || held_.at(id).loose_since != since) continue;
    loose_bytes_ -= held_.at(id).body->batch.size();
    erase(id);
  }
}

void BodyStore::keep(const BodyId& id, Instant now) {
  if (!is_loose(id) || now - held_.at(id).loose_since < kLooseLifetime / 2) return;
  held_.at(id).loose_since = now;
  loosened_.emplace_back(now, id);
}

void BodyStore::loosen(const BodyId& id, Instant now) {
  Held& held = held_.at(id);
  held.loose_since = now;
  loose_bytes_ += held.body->batch.size();
  loosened_.emplace_back(now, id);
}

void BodyStore::erase(const BodyId& id) {
  PLEDGER_CHECK(held_.at(id).entries == 0);
  bytes_ -= held_.at(id).body->batch.size();
  held_.erase(id);
  PLEDGER_CHECK(loose_bytes_ <= bytes_);
}

}  // namespace pledger::validator
