#include "service/clerks/audit_trail.h"

#include <absl/time/clock.h>

namespace pledger::service {
namespace {

constexpr const char* kEntriesTable = "audit_trail.1";  // By number.
constexpr const char* kCountTable = "audit_trail_count.1";
// By number: an entry again, with the time that counts, if its own was behind the last one dated.
constexpr const char* kRedatedTable = "audit_trail_redated.1";
constexpr const char* kLastDatedTable = "audit_trail_last_dated.1";
const Bytes kOnlyRow = {0};

Result<uint64_t> count_in(const std::optional<Bytes>& row) {
  return row ? decode<uint64_t>(*row) : uint64_t{0};
}

}  // namespace

Result<> AuditTrail::load() {
  PLEDGER_TRY(events_.load());
  for (const char* table : {kEntriesTable, kRedatedTable}) {
    const auto entries = store_.list_as<Entry>(table);
    PLEDGER_TRY(entries);
    for (const Entry& entry : *entries) note(entry);
  }
  const auto last_dated = store_.get_as<uint64_t>(kLastDatedTable, kOnlyRow);
  PLEDGER_TRY(last_dated);
  last_dated_ms_ = last_dated->value_or(0);
  return store_.get(kCountTable, kOnlyRow).and_then(count_in).map([&](uint64_t count) {
    count_ = count;
  });
}

void AuditTrail::add(SecurityEvent change, std::string action) {
  Entry entry{++count_, loop_.unix_time_ms(), change.clerk, std::move(action)};
  add_to_next_entry(std::move(change));
  store_.put(kEntriesTable, wallet::ordered_key(entry.number), encode(entry));
  store_.put(kCountTable, kOnlyRow, encode(entry.number));
  store_.when_durable([] {}, wallet::Store::kLinger);  // A hosted store would wait longer.
  if (entry.action.starts_with(kRemoved)) {
    last_removal_numbers_[entry.action.substr(kRemoved.size())] = entry.number;
  }
  if (entry.unix_time_ms <= last_dated_ms_) {
    entry.unix_time_ms = last_dated_ms_ + 1;
    store_.put(kRedatedTable, wallet::ordered_key(entry.number), encode(entry));
  }
  note(entry);
  on_entry_();
}

void AuditTrail::add_to_next_entry(SecurityEvent change) {
  intake_->write_waiting();
  events_.add(std::move(change));
}

uint64_t AuditTrail::date_entry_by(std::string_view name) {
  const auto removed = last_removed_ms_.find(name);
  const uint64_t first_ms =
      std::max(last_restored_ms_, removed == last_removed_ms_.end() ? 0 : removed->second + 1);
  uint64_t dated_ms = loop_.unix_time_ms();
  // Two copies tell their entries apart by these times, so they must not all get the same.
  if (dated_ms < first_ms) dated_ms = first_ms + dated_ms % 1000;
  if (dated_ms > last_dated_ms_) {
    last_dated_ms_ = dated_ms;
    store_.put(kLastDatedTable, kOnlyRow, encode(dated_ms));
  }
  return dated_ms;
}

void AuditTrail::note(const Entry& entry) {
  if (entry.action == kConfirmedRestore) {
    last_restored_ms_ = std::max(last_restored_ms_, entry.unix_time_ms);
  }
  if (entry.action == kEndedApprovals) approvals_ended_ms_ = entry.unix_time_ms;
  if (!entry.action.starts_with(kRemoved)) return;
  uint64_t& last_ms = last_removed_ms_[entry.action.substr(kRemoved.size())];
  last_ms = std::max(last_ms, entry.unix_time_ms);
}

uint64_t AuditTrail::last_removed_ms(std::string_view name) const {
  const auto found = last_removed_ms_.find(name);
  return found != last_removed_ms_.end() ? found->second : 0;
}

bool AuditTrail::was_removed_since(std::string_view name, uint64_t unix_time_ms) const {
  const auto found = last_removed_ms_.find(name);
  return found != last_removed_ms_.end() && found->second >= unix_time_ms;
}

bool AuditTrail::was_removed_after_entry(std::string_view name, uint64_t number) const {
  const auto found = last_removal_numbers_.find(name);
  return found != last_removal_numbers_.end() && found->second > number;
}

Result<> AuditTrail::add(wallet::Storage& storage, SecurityEvent change, std::string action) {
  const Result<uint64_t> count = storage.get(kCountTable, kOnlyRow).and_then(count_in);
  PLEDGER_TRY(count);
  const Entry entry{*count + 1, static_cast<uint64_t>(absl::ToUnixMillis(absl::Now())), "",
                    std::move(action)};
  auto batch = EventLog::batch_for(storage, std::move(change), entry.unix_time_ms);
  PLEDGER_TRY(batch);
  batch->tables[kEntriesTable][wallet::ordered_key(entry.number)] = encode(entry);
  batch->tables[kCountTable][kOnlyRow] = encode(entry.number);
  return storage.apply_and_sync(*batch);
}

Result<std::vector<AuditTrail::Entry>> AuditTrail::list(uint64_t before, size_t most) const {
  std::vector<Entry> entries;
  for (uint64_t next = std::min(before, count_ + 1); next > 1 && entries.size() < most; --next) {
    auto entry = store_.get_as<Entry>(kEntriesTable, wallet::ordered_key(next - 1));
    PLEDGER_TRY(entry);
    if (!*entry) return fail("storage", "the audit trail lacks an entry");
    entries.push_back(std::move(**entry));
  }
  return entries;
}

}  // namespace pledger::service
