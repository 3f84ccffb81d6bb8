// What a status report does to orders. It can only reject one: a debit is what confirms it.
#include <absl/strings/str_join.h>

#include "contracts/pool/api/hub/matching.h"
#include "crypto/hash.h"

namespace pledger::hub {

using iso20022::Status;

// Gives whether it has rejected the order.
bool Matching::apply(const Status& status, Order& order) {
  const bool is_open = order.stage == OrderStage::sent || order.stage == OrderStage::unknown;
  if (!is_open || !is_present_attempt(order, status.ids) || order.bank_status == status.code)
    return false;
  order.bank_status = status.code;
  if (!status.is_rejection()) {
    hub_.orders.save(order);
    return false;
  }
  std::vector<std::string> words = status.reasons;
  if (!status.note.empty()) words.push_back(status.note);
  const std::string why = words.empty() ? "no reason given" : absl::StrJoin(words, ", ");
  if (status.is_about_a_duplicate()) {
    hub_.orders.move(
        order, OrderStage::unknown,
        "The bank rejected it as a duplicate, so it may have gone before (" + why + ").");
    return true;
  }
  if (order.setback == Setback::none) order.setback = Setback::rejected;
  // A store that this one has lost may have sent it again since.
  order.stage == OrderStage::sent
      ? hub_.orders.move(order, OrderStage::rejected, "The bank rejected it (" + why + ").")
      : hub_.orders.move(order, order.stage,
                         order.why + " The bank rejected it once (" + why + ").");
  return true;
}

Result<> Matching::take(const Status& status) {
  const bool is_of_transfer = status.scope == Status::Scope::transfer;
  const bool names_one = !status.ids.end_to_end.empty() || !status.ids.instruction.empty();
  auto orders = is_of_transfer && !names_one
                    ? std::vector<Order>()
                    : orders_named(status.ids, status.scope == Status::Scope::message);
  PLEDGER_TRY(orders);
  bool has_rejected = false;
  bool is_gainsaid = false;
  for (Order& order : *orders) {
    if (!have_own_status_.insert(order.id).second && !is_of_transfer) continue;
    has_rejected |= apply(status, order);
    is_gainsaid |= order.stage == OrderStage::confirmed && is_present_attempt(order, status.ids);
  }
  if (has_rejected || !status.is_rejection() || (!orders->empty() && !is_gainsaid)) {
    ++(has_rejected ? counts_.rejected : counts_.noted);
    return {};
  }
  const auto hash = crypto::hash<std::array<uint8_t, 32>>("pledger.hub.status", file_.id, status);
  BankEntry entry{.id = short_id(kEntryPrefix, hash),
                  .what = status,
                  .read_ms = hub_.context.loop.unix_time_ms(),
                  .reason = {"unknown_order", "It rejects what is no wire order of this wallet."}};
  if (is_gainsaid) entry.reason = {"gainsaid", "It rejects an order that is confirmed."};
  if (orders->size() == 1) entry.order = orders->front().id;
  return hub_.entries.find(entry.id).map([&](const std::optional<BankEntry>& known) {
    ++(known ? counts_.repeated : counts_.waiting);
    if (!known) hub_.entries.put(entry, entry.stage);
  });
}

}  // namespace pledger::hub
