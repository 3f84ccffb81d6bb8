#include "service/desk/approvals.h"

namespace pledger::service {
namespace {

constexpr const char* kThresholdTable = "approval_threshold.1";
constexpr const char* kWaitingTable = "approvals_waiting.1";
constexpr const char* kRejectedTable = "approvals_rejected.1";

const Bytes kOnlyRow = {0};

Bytes row_of(const RequestKey& key) { return encode(key.first, key.second); }

}  // namespace

Result<> Approvals::load() {
  const auto threshold = store_.get_as<notes::Amount>(kThresholdTable, kOnlyRow);
  PLEDGER_TRY(threshold);
  threshold_ = *threshold;
  auto waiting = store_.list_as<Held>(kWaitingTable);
  PLEDGER_TRY(waiting);
  for (Held& held : *waiting) remember(std::move(held));
  return {};
}

void Approvals::set_threshold(std::optional<notes::Amount> threshold) {
  threshold_ = threshold;
  if (threshold) {
    store_.put(kThresholdTable, kOnlyRow, encode(*threshold));
  } else {
    store_.erase(kThresholdTable, kOnlyRow);
  }
}

Result<> Approvals::remove_threshold(wallet::Storage& storage) {
  PLEDGER_TRY(storage.apply({.tables = {{kThresholdTable, {{kOnlyRow, std::nullopt}}}}}));
  return storage.sync();
}

const Held* Approvals::find_waiting(const RequestKey& key) const {
  const auto found = sequences_.find(key);
  return found == sequences_.end() ? nullptr : &waiting_.at(found->second);
}

Result<std::optional<Held>> Approvals::find_rejected(const RequestKey& key) const {
  return store_.get_as<Held>(kRejectedTable, row_of(key));
}

const Held& Approvals::hold(Held held) {
  held.sequence = waiting_.empty() ? 0 : waiting_.rbegin()->first + 1;
  store_.put(kWaitingTable, row_of(key_of(held.request)), encode(held));
  return remember(std::move(held));
}

Held Approvals::release(const RequestKey& key) {
  store_.erase(kWaitingTable, row_of(key));
  return std::move(waiting_.extract(sequences_.extract(key).mapped()).mapped());
}

Held Approvals::reject(const RequestKey& key, const std::string& clerk) {
  Held held = release(key);
  held.rejected_by = clerk;
  store_.put(kRejectedTable, row_of(key), encode(held));
  return held;
}

const Held& Approvals::remember(Held held) {
  sequences_[key_of(held.request)] = held.sequence;
  return waiting_.emplace(held.sequence, std::move(held)).first->second;
}

}  // namespace pledger::service
