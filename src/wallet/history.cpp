#include "wallet/history.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace pledger::wallet {
namespace {

// Room for a transaction's lines: five decisions, or one transfer of each kind.
constexpr uint64_t kSequencesPerPosition = 8;

std::string name_of(const notes::Registry& registry, std::optional<MemberId> id) {
  const notes::Member* member = id ? registry.find(*id) : nullptr;
  return member != nullptr ? member->name : std::string();
}

}  // namespace

std::vector<HistoryEntry> entries_of(const pool::Effects& effects, ledger::Position position,
                                     uint64_t unix_time_ms, const pool::Balances& before) {
  std::vector<HistoryEntry> entries;
  const auto add = [&](decltype(HistoryEntry::what) what, const pool::Balances& change) {
    entries.push_back({.sequence = position * kSequencesPerPosition + entries.size(),
                       .unix_time_ms = unix_time_ms,
                       .position = position,
                       .what = std::move(what),
                       .change = change,
                       .after = (entries.empty() ? before : entries.back().after) + change});
  };
  if (effects.opened != pool::Balances{}) add(Opening{}, effects.opened);
  for (const pool::Decision& decision : effects.decisions) {
    const pool::Request& request = decision.request;
    const bool moves = decision.outcome == pool::Outcome::committed;
    add(decision, pool::change_for_sender(request.operation, moves ? request.amount : Amount{}));
  }
  for (const pool::Transfer& transfer : effects.received) {
    add(transfer, pool::change_for_receiver(transfer.operation, transfer.amount));
  }
  return entries;
}

HistoryRow to_row(const HistoryEntry& entry, const notes::Registry& registry) {
  HistoryRow row{.sequence = entry.sequence,
                 .unix_time_ms = entry.unix_time_ms,
                 .labels = kCommittedLabel,
                 .body = encode(entry)};
  std::visit(Overloaded{
                 [&](const pool::Decision& decision) {
                   const pool::Request& request = decision.request;
                   if (decision.outcome != pool::Outcome::committed) row.labels = kRefusedLabel;
                   row.labels |= label_of(request.operation);
                   row.text =
                       request.ref + '\n' + entry.clerk + '\n' + name_of(registry, request.to);
                 },
                 [&](const pool::Transfer& transfer) {
                   row.labels |= kReceivedLabel | label_of(transfer.operation);
                   row.text = name_of(registry, transfer.from);
                 },
                 [](const Opening&) {},
             },
             entry.what);
  return row;
}

Result<std::vector<HistoryEntry>> from_rows(std::span<const HistoryRow> rows) {
  std::vector<HistoryEntry> entries;
  for (const HistoryRow& row : rows) {
    auto entry = decode<HistoryEntry>(row.body);
    if (!entry) return fail(entry.error());
    entries.push_back(std::move(*entry));
  }
  return entries;
}

}  // namespace pledger::wallet
