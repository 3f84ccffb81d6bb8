#include "contracts/pool/api/hub/matching.h"

#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"
#include "iso20022/credit_transfer.h"

namespace pledger::hub {
namespace {

using iso20022::Movement;

// With thousands of paybacks pending, the planner takes a long turn between any two slices.
constexpr size_t kRowsInASlice = 2 * Slicer::kRows;
constexpr size_t kPaybacksInASlice = 16 * Slicer::kRows;

// What keeps any movement from being matched.
std::optional<Error> fault_of(const Movement& movement, std::span<const Account> own) {
  const auto is_it = [&](const Account& one) { return is_account(one, movement.account, ""); };
  if (std::ranges::none_of(own, is_it))
    return Error{"other_account", "It is on an account that is not among the hub's."};
  if (!movement.is_booked) return Error{"pending", "The bank has not booked it yet."};
  return std::nullopt;
}

std::optional<Error> fault_in_amount(const Movement& movement) {
  if (movement.money.currency != iso20022::kCurrency)
    return Error{"currency", "It is in " + movement.money.currency + "."};
  if (!movement.instructed_currency.empty())
    return Error{"currency", "It was sent in " + movement.instructed_currency + "."};
  if (amount_of(movement.money).value_or(notes::Amount()) == notes::Amount())
    return Error{"not_bookable", "Its amount is zero, too large, or not in whole cents."};
  return std::nullopt;
}

bool says_who_pays_what(const Movement& credit) {
  return !credit.party_account.empty() && !(credit.remittance.empty() && credit.invoices.empty());
}

// The orders or the hub's accounts may have changed since it began to wait, and a notification may
// say what a statement did not. Any other credit is a clerk's by now.
bool may_match_now(const BankEntry& entry, const Movement& movement) {
  if (entry.stage != EntryStage::waiting || !movement.is_booked) return false;
  const std::string& reason = entry.reason.code;
  if (reason == "other_account") return true;
  if (!movement.is_credit) return entry.order.empty();
  return (reason == "unknown_payer" || reason == "unknown_invoice") &&
         !says_who_pays_what(*entry.movement()) && says_who_pays_what(movement);
}

// A bank debits a batch without the transfers that it has rejected.
void drop_rejected(std::vector<Order>& batch, const Movement& debit) {
  const auto is_rejected = [](const Order& order) { return order.setback == Setback::rejected; };
  notes::Amount rest;
  for (const Order& order : batch) rest += is_rejected(order) ? notes::Amount() : order.amount;
  if (rest > notes::Amount() && rest == amount_of(debit.money)) std::erase_if(batch, is_rejected);
}

}  // namespace

Result<bool> Matching::advance() {
  PLEDGER_TRY(hub_.heed_tenure());
  PLEDGER_TRY(hub_.context.restore.check_confirmed());
  PLEDGER_TRY(hub_.context.wallet.losses().check_confirmed());
  if (const auto failure = hub_.context.wallet.store().failure()) return fail(*failure);
  const size_t movements = file_.movements.size();
  const size_t all = movements + file_.statuses.size();
  for (rows_read_ = 0; next_ < all && rows_read_ < kRowsInASlice; ++next_, ++rows_read_) {
    PLEDGER_TRY(next_ < movements ? take(file_.movements[next_])
                                  : take(file_.statuses[next_ - movements]));
  }
  if (rows_read_ > 0) return true;
  // In the order of their ids, a batch of the store dirties a few pages and not one for each.
  if (!std::exchange(is_entering_, true))
    std::ranges::sort(planned_, {}, [](Planned& one) { return std::tie(one.turn, one.entry.id); });
  for (size_t count = 0; !planned_.empty() && count < kPaybacksInASlice; planned_.pop_front()) {
    count += planned_.front().paybacks.size();
    PLEDGER_TRY(enter(std::move(planned_.front())));
  }
  return !planned_.empty();
}

Result<> Matching::enter(Planned planned) {
  BankEntry& entry = planned.entry;
  EntryStage was = entry.stage;
  if (entry.number != 0) {  // It was waiting, so a clerk may have booked it meanwhile.
    const auto saved = hub_.entries.find(entry.id);
    const auto paybacks = paybacks_of(hub_.context, entry.id);
    PLEDGER_TRY(saved);
    PLEDGER_TRY(paybacks);
    if (!paybacks->all.empty()) return {};
    was = saved->value().stage;
  }
  PLEDGER_TRY(enter_paybacks(hub_.context, *call_, planned.paybacks));
  hub_.entries.put(entry, was);
  return {};
}

Result<> Matching::take(const Movement& movement) {
  auto found = recognition_.recognise(movement);
  PLEDGER_TRY(found);
  if (!*found) {
    ++counts_.repeated;
    return {};
  }
  auto& [entry, is_known, doubt] = **found;
  credits_.note_listed(entry.id);
  if (is_known && entry.stage == EntryStage::waiting && movement.is_credit) {
    // Another store may have booked it since.
    const auto paybacks = paybacks_of(hub_.context, entry.id);
    PLEDGER_TRY(paybacks);
    if (!paybacks->all.empty()) {
      if (movement.is_booked) entry.what = movement;
      follow_paybacks(hub_, entry, *paybacks);
      ++counts_.repeated;
      return {};
    }
  }
  const bool is_news = !is_known || (movement.is_booked && !entry.movement()->is_booked);
  if (!is_news && !may_match_now(entry, movement)) {
    ++counts_.repeated;
    return {};
  }
  const EntryStage was = entry.stage;
  entry = {entry.id, EntryStage::waiting, entry.number, movement, hub_.context.loop.unix_time_ms()};
  const Result<Verdict> verdict = match(entry, doubt);
  PLEDGER_TRY(verdict);
  entry.reason = verdict->value_or(Error());
  ++(!*verdict ? (movement.is_credit ? counts_.booked : counts_.confirmed)
     : is_news ? counts_.waiting
               : counts_.repeated);
  if (entry.stage != EntryStage::booking) hub_.entries.put(entry, was);
  return {};
}

Result<Matching::Verdict> Matching::match(BankEntry& entry, const Verdict& doubt) {
  const Movement& movement = *entry.movement();
  if (auto fault = fault_of(movement, hub_.state().own_accounts)) return fault;
  auto orders = orders_named(movement.ids);
  PLEDGER_TRY(orders);
  if (orders->size() == 1) entry.order = orders->front().id;
  // A borrower may quote an order's id when it pays back, so only the bank's word makes a return.
  if (movement.is_reversal && movement.is_credit && orders->size() == 1)
    return match_return(entry, orders->front());
  if (movement.is_reversal) {
    return Error{"reversal",
                 movement.is_credit
                     ? "It reverses or returns a debit, and names no wire order."
                     : "It takes back a credit. If that was booked, reverse its payback."};
  }
  if (!movement.is_credit) return match_debit(entry, std::move(*orders));
  if (auto fault = fault_in_amount(movement)) return fault;
  if (!orders->empty())
    return Error{"returned", "It has the id of a wire order, so it may be that wire coming back."};
  if (movement.is_lump) return Error{"lump", "It is the sum of several transfers."};
  if (recognition_.is_taken_back(movement))
    return Error{"reversal", "Its file also has a debit that takes it back."};
  return doubt ? doubt : match_credit(entry);
}

Result<Matching::Verdict> Matching::match_return(BankEntry& entry, Order& order) {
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
Result<Matching::Verdict> Matching::match_debit(BankEntry& entry, std::vector<Order> orders) {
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

Result<Matching::Verdict> Matching::match_credit(BankEntry& entry) {
  const Result<Credits::Reading> reading = credits_.read(entry);
  PLEDGER_TRY(reading);
  if (const Error* reason = std::get_if<Error>(&*reading)) return *reason;
  const auto& paybacks = std::get<std::vector<wallet::Request>>(*reading);
  std::vector<pool::Place> loans;
  for (const wallet::Request& payback : paybacks) {
    credits_.note_coming(payback, /*is_entered=*/false);
    const pool::Details details = pool::unpack_details(payback.details).value();
    std::ranges::copy(details.named_loans(), std::back_inserter(loans));
  }
  size_t turn = 0;
  for (const pool::Place& loan : loans) turn = std::max(turn, last_turns_[loan] + 1);
  for (const pool::Place& loan : loans) last_turns_[loan] = turn;
  entry.stage = EntryStage::booking;
  planned_.push_back({entry, paybacks, turn});
  recognition_.note_unsaved(planned_.back().entry);
  return std::nullopt;
}

Result<std::vector<Order>> Matching::orders_named(const iso20022::SendersIds& ids) {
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
