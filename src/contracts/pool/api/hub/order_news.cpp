#include "contracts/pool/api/hub/order_news.h"

#include <fmt/format.h>

#include "contracts/pool/api/hub/recognition.h"

namespace pledger::hub {
namespace {

using iso20022::Movement;

// A bank debits a batch without the transfers that it has rejected.
void drop_rejected(std::vector<Order>& batch, const Movement& debit) {
  const auto is_rejected = [](const Order& order) { return order.setback == Setback::rejected; };
  notes::Amount rest;
  for (const Order& order : batch) rest += is_rejected(order) ? notes::Amount() : order.amount;
  if (rest > notes::Amount() && rest == amount_of(debit.money)) std::erase_if(batch, is_rejected);
}

}  // namespace

Result<Verdict> OrderNews::hear(BankEntry& entry, const Verdict& fault) {
  if (fault) return fault;
  const Movement& movement = *entry.movement();
  auto orders = orders_named(movement.ids);
  PLEDGER_TRY(orders);
  if (orders->size() == 1) entry.order = orders->front().id;
  // A borrower may quote an order's id when it pays back, so only the bank's word makes a return.
  if (movement.is_reversal && movement.is_credit && orders->size() == 1)
    return match_return(entry, orders->front());
  if (movement.is_reversal) return std::nullopt;
  if (!movement.is_credit) return match_debit(entry, std::move(*orders));
  if (orders->empty() || fault_in_amount(movement)) return std::nullopt;
  return Error{"returned", "It has the id of a wire order, so it may be that wire coming back."};
}

Result<Verdict> OrderNews::match_return(BankEntry& entry, Order& order) {
  if (order.stage != OrderStage::cancelled &&
      may_be_present_attempt(order, entry.movement()->ids)) {
    order.setback = Setback::returned;
    hub_.orders.move(order, OrderStage::unknown,
                     fmt::format("The statement's entry {} says that {} {} came back.", entry.id,
                                 entry.movement()->money.amount, entry.movement()->money.currency));
  }
  return Error{"returned", "It returns the wire " + order.id + ", which an administrator settles."};
}

// Money has gone under the orders' ids, so even in doubt none of them may go out again.
Result<Verdict> OrderNews::match_debit(BankEntry& entry, std::vector<Order> orders) {
  const Movement& debit = *entry.movement();
  if (orders.empty()) return Error{"unknown_order", "It names no wire order of this wallet."};
  drop_rejected(orders, debit);
  notes::Amount sum;
  Verdict verdict = fault_in_amount(debit);
  for (const Order& order : orders) {
    sum += order.amount;
    if (order.stage == OrderStage::cancelled)
      verdict = {"called_off",
                 "The acceptance of " + order.id + " was cancelled: recall the money."};
    if (!order.debit.empty() && order.debit != entry.id && order.debit != id_of_its_sum(debit)) {
      verdict = {"second_debit", fmt::format("The entry {} has already confirmed {}. Ask the bank "
                                             "whether it went twice.",
                                             order.debit, order.id)};
    }
  }
  if (!verdict && sum != amount_of(debit.money))
    verdict = {"other_amount", "What it names was for " + to_string(sum) + "."};
  for (Order& order : orders) {
    if (verdict && (order.stage == OrderStage::ready || order.stage == OrderStage::rejected)) {
      hub_.orders.move(order, OrderStage::unknown, "The debit " + entry.id + " names it.");
    } else if (!verdict && may_be_present_attempt(order, debit.ids)) {
      order.debit = entry.id;
      order.setback == Setback::returned ? hub_.orders.save(order)
                                         : hub_.orders.move(order, OrderStage::confirmed, "");
    } else if (!verdict) {
      verdict = {"earlier_attempt", "It may be of an earlier attempt at " + order.id + "."};
      if (order.stage == OrderStage::ready)
        hub_.orders.move(order, OrderStage::unknown, "The debit " + entry.id + " names it.");
    }
  }
  if (!verdict) entry.stage = EntryStage::matched;
  return verdict;
}

Result<std::vector<Order>> OrderNews::orders_named(const iso20022::SendersIds& ids) {
  std::vector<Order> orders;
  if (!ids.end_to_end.empty() || !ids.instruction.empty() || !ids.uetr.empty()) {
    return hub_.orders.find_transfer(ids.end_to_end, ids.instruction).map([&](auto&& found) {
      if (found) orders.push_back(std::move(*found));
      return orders;
    });
  }
  const bool is_whole_file = ids.batch.empty();
  const std::string message =
      is_whole_file ? ids.message : ids.batch.substr(0, ids.batch.rfind('-'));
  const auto file = message.empty() ? std::nullopt : hub_.file_of_message(message);
  PLEDGER_TRY(file);
  if (!*file) return orders;
  const auto listed = orders_in(hub_.context.wallet.store(), **file);
  PLEDGER_TRY(listed);
  for (const std::string& id : *listed) {
    auto order = hub_.orders.find(id);
    ++rows_read_;
    PLEDGER_TRY(order);
    if ((*order)->file == (*file)->id && (is_whole_file || (*order)->batch == ids.batch))
      orders.push_back(std::move(**order));
  }
  return orders;
}

}  // namespace pledger::hub
