#include "wallet/upgrade/old_retries.h"

#include <set>

#include "wallet/history/history.h"
#include "wallet/requests/book_tables.h"
#include "wallet/requests/record.h"

namespace pledger::wallet {
namespace {

constexpr Operation kDrawOfOldPairs{0};

// In the ledger's order. Operations share labels, so each entry is looked at as well.
Result<> for_each_draw(const Store& store, uint32_t label, auto visit) {
  HistoryQuery query{
      .with_labels = label_of(kDrawOfOldPairs) | label, .newest_first = false, .limit = 10'000};
  while (true) {
    const auto page = store.saved_history(query).and_then(from_rows);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const HistoryEntry& entry : *page) {
      const auto* own = std::get_if<Decision>(&entry.what);
      if (own != nullptr && own->request.operation == kDrawOfOldPairs) visit(own->request, entry);
    }
    query.from_sequence = page->back().sequence + 1;
  }
}

}  // namespace

Result<> restore_standing_draws(Store& store) {
  std::set<std::string> failed_later;
  for (const uint32_t label : {kRefusedLabel, kRejectedLabel}) {
    PLEDGER_TRY(for_each_draw(store, label, [&](const Request& draw, const HistoryEntry&) {
      if (draw.round > 0) failed_later.insert(draw.ref);
    }));
  }
  if (failed_later.empty()) return {};
  return for_each_draw(store, kCommittedLabel, [&](const Request& draw, const HistoryEntry& entry) {
    if (!failed_later.contains(draw.ref)) return;
    const RequestState state{.request = draw,
                             .clerk = entry.clerk,
                             .entered_ms = entry.unix_time_ms,
                             .outcome = Outcome::committed,
                             .position = entry.position,
                             .approver = entry.approver};
    store.put(kStandingTable, encode(draw.operation, draw.ref), encode(state));
  });
}

Result<> make_retries_whole(Store& store) {
  return store.list_as<OpenRequest>(kPendingTable).map([&](std::vector<OpenRequest> all) {
    for (auto& [saved, second] : all) {
      if (!std::exchange(saved.repeats_second, false) || saved.ruling) continue;
      const auto round = uint16_t(std::exchange(saved.round_of_first, std::nullopt).value() + 1);
      const Request& pay = second.emplace(saved.state).request;
      saved.state.request = {kDrawOfOldPairs, pay.ref, pay.amount, std::nullopt, round};
      store.put(kPendingTable, ordered_key(saved.ticket.value), encode(saved, second));
    }
  });
}

}  // namespace pledger::wallet
