// How entries are stored, and labelled for searches.
#include "base/codec.h"
#include "base/overloaded.h"
#include "wallet/history/history.h"
#include "wallet/history/row_version.h"

namespace pledger::wallet {
namespace {

uint32_t label_of(Outcome outcome) {
  if (outcome == Outcome::committed) return kCommittedLabel;
  return outcome == Outcome::rejected || outcome == Outcome::withdrawn ? kRejectedLabel
                                                                       : kRefusedLabel;
}

std::string name_of(const notes::Registry& registry, std::optional<MemberId> id) {
  const notes::Member* member = id ? registry.find(*id) : nullptr;
  return member != nullptr ? member->name : std::string();
}

std::string clerks_of(const HistoryEntry& entry) {
  const std::string& second = entry.approver.empty() ? entry.declined_by : entry.approver;
  return second.empty() ? entry.clerk : entry.clerk + '+' + second;
}

}  // namespace

// The first eight operations have a bit each. For the others, the upper half holds the code and
// its complement, so that no operation's bits are all among another's.
uint32_t label_of(Operation operation) {
  const auto code = static_cast<uint32_t>(operation);
  return code < 8 ? 1U << code : code << 16 | (code ^ 0xFF) << 24;
}

HistoryQuery::Spellings spellings_of_clerk(const std::string& name) {
  return {'\n' + name + '\n', '\n' + name + '+', '+' + name + '\n'};
}

HistoryRow to_row(const HistoryEntry& entry, const notes::Registry& registry) {
  HistoryRow row{.sequence = entry.sequence,
                 .unix_time_ms = entry.unix_time_ms,
                 .labels = kVersionedLabel,
                 .body = encode_versioned(kEntryVersion, entry)};
  std::visit(Overloaded{
                 [&](const Decision& decision) {
                   const Request& request = decision.request;
                   row.labels |= label_of(decision.outcome) | label_of(request.operation);
                   row.text =
                       request.ref + '\n' + clerks_of(entry) + '\n' + name_of(registry, request.to);
                 },
                 [&](const Transfer& transfer) {
                   row.labels |= kCommittedLabel | kReceivedLabel | label_of(transfer.operation);
                   row.text = transfer.ref + "\n\n" + name_of(registry, transfer.from);
                 },
                 [&](const Opening&) { row.labels |= kCommittedLabel; },
             },
             entry.what);
  if (!entry.about.empty()) row.text += '\n' + entry.about;
  return row;
}

Result<std::vector<HistoryEntry>> from_rows(std::span<const HistoryRow> rows) {
  std::vector<HistoryEntry> entries;
  for (const HistoryRow& row : rows) {
    auto entry = decode_versioned<HistoryEntry>(kEntryVersion, row.body);
    PLEDGER_TRY(entry);
    entries.push_back(std::move(*entry));
  }
  return entries;
}

}  // namespace pledger::wallet
