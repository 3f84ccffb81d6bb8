// What a status report does to orders. It can only reject one: a debit is what confirms it.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "contracts/pool/api/hub/order_news.h"
#include "contracts/pool/api/hub/paybacks.h"
#include "crypto/hash.h"

namespace pledger::hub {

using iso20022::Status;

namespace {

bool says_it_is_paid(const std::string& code) { return code == "ACSC" || code == "ACCC"; }

// An administrator may have had it put in another file under the same ids.
bool is_of_another_file(const Status& status, const Order& order) {
  return is_short_id(kMessagePrefix, status.ids.message) && !order.batch.empty() &&
         !order.batch.starts_with(status.ids.message);
}

}  // namespace

// Gives whether it has rejected the order.
bool OrderNews::apply(const Status& status, Order& order) {
  if (!is_present_attempt(order, status.ids) || is_of_another_file(status, order)) return false;
  if (order.stage == OrderStage::rejected && says_it_is_paid(status.code))
    hub_.orders.move(order, OrderStage::unknown, "The bank has also reported it as paid.");
  const bool is_open = order.stage == OrderStage::sent || order.stage == OrderStage::unknown;
  if (!is_open || order.bank_status == status.code) return false;
  const bool was_paid = says_it_is_paid(order.bank_status);
  if (!was_paid || status.is_rejection()) order.bank_status = status.code;
  if (!status.is_rejection()) {
    hub_.orders.save(order);
    return false;
  }
  std::vector<std::string> words = status.reasons;
  if (!status.note.empty()) words.push_back(status.note);
  const std::string why = words.empty() ? "no reason given" : absl::StrJoin(words, ", ");
  if (was_paid || status.is_about_a_duplicate()) {
    hub_.orders.move(
        order, OrderStage::unknown,
        fmt::format("The bank rejected it {}, so it may have gone before ({}).",
                    was_paid ? "after it had reported it as paid" : "as a duplicate", why));
    return true;
  }
  if (order.setback == Setback::none) order.setback = Setback::rejected;
  if (order.stage == OrderStage::unknown) {
    hub_.orders.move(order, order.stage, order.why + " The bank rejected it once (" + why + ").");
  } else if (order.tenure != hub_.state().tenures) {
    hub_.orders.move(order, OrderStage::unknown,
                     "The bank rejected it (" + why +
                         "), but it may have been sent again before a "
                         "restore or a recovery.");
  } else {
    hub_.orders.move(order, OrderStage::rejected, "The bank rejected it (" + why + ").");
  }
  return true;
}

Result<OrderNews::Effect> OrderNews::hear(const Status& status, const std::string& file_id) {
  const bool is_of_transfer = status.scope == Status::Scope::transfer;
  const bool names_one = !status.ids.end_to_end.empty() || !status.ids.instruction.empty();
  const bool lacks_its_id = is_of_transfer
                                ? !names_one
                                : status.scope == Status::Scope::batch && status.ids.batch.empty();
  auto orders = lacks_its_id ? std::vector<Order>() : orders_named(status.ids);
  PLEDGER_TRY(orders);
  bool has_rejected = false;
  bool is_gainsaid = false;
  for (Order& order : *orders) {
    if (!have_own_status_.insert(order.id).second && !is_of_transfer) continue;
    has_rejected |= apply(status, order);
    is_gainsaid |= order.stage == OrderStage::confirmed && is_present_attempt(order, status.ids);
  }
  if (has_rejected || !status.is_rejection() || (!orders->empty() && !is_gainsaid)) {
    return has_rejected ? Effect::rejected : Effect::noted;
  }
  const auto hash = crypto::hash<std::array<uint8_t, 32>>("pledger.hub.status", file_id, status);
  BankEntry entry{.id = short_id(kEntryPrefix, hash),
                  .what = status,
                  .read_ms = hub_.context.loop.unix_time_ms(),
                  .reason = {"unknown_order", "It rejects what is no wire order of this wallet."}};
  if (is_gainsaid) entry.reason = {"gainsaid", "It rejects an order that is confirmed."};
  if (orders->size() == 1) entry.order = orders->front().id;
  return hub_.entries.find(entry.id).map([&](const std::optional<BankEntry>& known) {
    if (!known) hub_.entries.put(entry, entry.stage);
    return known ? Effect::repeated : Effect::waiting;
  });
}

}  // namespace pledger::hub
