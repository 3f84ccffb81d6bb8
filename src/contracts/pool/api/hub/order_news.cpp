#include "contracts/pool/api/hub/order_news.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "contracts/pool/api/hub/recognition.h"
#include "crypto/hash.h"

namespace pledger::hub {
namespace {

using iso20022::Movement;

constexpr std::string_view kHeardTable = "hub_words_heard.1";  // By a hash of what was said.

// Why a batch's debit may lack a transfer, with the strongest grounds first.
enum class Absence : uint8_t { rejected, ruled_out, refused, maybe_a_duplicate, none };

Absence absence_of(const Order& order, const Movement& debit) {
  using enum Absence;
  if (attempt_of(order, debit.ids) == Attempt::earlier) return rejected;
  if (order.may_have_been_wired() && is_said_to_be_paid(order)) return none;
  if (order.setback == Setback::rejected) return rejected;
  if (order.setback == Setback::returned) return none;  // It went out first.
  if (!order.may_have_been_wired()) return ruled_out;
  if (order.stage == OrderStage::confirmed) return none;
  if (order.was_refused) return refused;
  return order.bank_status == "RJCT" ? maybe_a_duplicate : none;
}

// A bank debits a batch without the transfers that it has rejected, which may have gone again.
// Those keep their stages, so one that is in doubt still waits for a person.
void drop_rejected(std::vector<Order>& batch, const Movement& debit) {
  using enum Absence;
  for (const Absence weakest : {rejected, ruled_out, refused, maybe_a_duplicate}) {
    const auto is_absent = [&](const Order& order) { return absence_of(order, debit) <= weakest; };
    notes::Amount rest;
    for (const Order& order : batch) rest += is_absent(order) ? notes::Amount() : order.amount;
    if (rest == notes::Amount() || rest != amount_of(debit.money)) continue;
    std::erase_if(batch, is_absent);
    return;
  }
}

// Why a booked debit does not confirm the orders that it names.
Verdict misfit_of(const BankEntry& entry, std::span<const Order> orders) {
  const Movement& debit = *entry.movement();
  notes::Amount sum;
  for (const Order& order : orders) {
    sum += order.amount;
    if (order.stage == OrderStage::cancelled)
      return Error{"called_off",
                   "The acceptance of " + order.id + " was cancelled: recall the money."};
    if (!order.debit.empty() && order.debit != entry.id && order.debit != id_of_its_sum(debit)) {
      return Error{"second_debit",
                   fmt::format("The entry {} has already confirmed {}. Ask the bank whether it "
                               "went twice.",
                               order.debit, order.id)};
    }
  }
  if (auto fault = fault_in_amount(debit)) return fault;
  if (sum != amount_of(debit.money))
    return Error{"other_amount", "What it names was for " + to_string(sum) + "."};
  for (const Order& order : orders) {
    if (attempt_of(order, debit.ids) == Attempt::earlier)
      return Error{"earlier_attempt", "It may be of an earlier attempt at " + order.id + "."};
  }
  return std::nullopt;
}

}  // namespace

Result<Verdict> OrderNews::hear(BankEntry& entry, const Verdict& fault) {
  const Movement& movement = *entry.movement();
  auto orders = orders_named(movement.ids);
  PLEDGER_TRY(orders);
  if (orders->empty() && movement.is_credit) {
    PLEDGER_TRY(order_quoted_in(movement).map([&](std::optional<Order>&& quoted) {
      if (quoted) orders->push_back(std::move(*quoted));
    }));
  }
  if (orders->size() == 1) entry.order = orders->front().id;
  if (!movement.is_credit && !movement.is_reversal)
    return hear_debit(entry, std::move(*orders), fault);
  if (fault || orders->empty()) return fault;
  if (movement.is_reversal) return hear_reversal(entry, std::move(*orders));
  // A borrower may quote an order's id when it pays back, so only the bank's word makes a return.
  return Error{"returned", "It has the id of a wire order, so it may be that wire coming back."};
}

// Money has gone under the orders' ids, so even in doubt none of them may go out again.
Result<Verdict> OrderNews::hear_debit(BankEntry& entry, std::vector<Order> orders,
                                      const Verdict& fault) {
  using enum BanksWord::Kind;
  const Movement& movement = *entry.movement();
  if (orders.empty()) {
    hub_.orders.note_stray(movement.ids);
    return fault.value_or(Error{"unknown_order", "It names no wire order of this wallet."});
  }
  drop_rejected(orders, movement);
  Verdict verdict = fault ? fault : misfit_of(entry, orders);
  if (verdict) {
    const auto is_new = is_news(crypto::hash<Hash>("pledger.hub.debit", entry.id, verdict->code));
    PLEDGER_TRY(is_new);
    if (!*is_new) return verdict;
  } else {
    entry.stage = EntryStage::matched;
  }
  const BanksWord word{.kind = !verdict             ? debit
                               : movement.is_booked ? doubt
                                                    : pending_debit,
                       .sentence = "The debit " + entry.id + " names it.",
                       .entry = entry.id};
  return tell(orders, movement.ids, word).map([&] { return verdict; });
}

Result<Verdict> OrderNews::hear_reversal(const BankEntry& entry, std::vector<Order> orders) {
  const Movement& movement = *entry.movement();
  const auto is_new = is_news(crypto::hash<Hash>("pledger.hub.reversal", entry.id));
  PLEDGER_TRY(is_new);
  const BanksWord word{
      .kind = movement.is_credit ? BanksWord::Kind::came_back : BanksWord::Kind::doubt,
      .sentence = fmt::format("The statement's entry {} says that {} {} {}.", entry.id,
                              movement.money.amount, movement.money.currency,
                              movement.is_credit ? "came back" : "did not come back after all")};
  if (*is_new) PLEDGER_TRY(tell(orders, movement.ids, word));
  if (!movement.is_credit) return std::nullopt;
  return Error{"returned",
               "It returns the wire " + orders.front().id + ", which an administrator settles."};
}

// The hub may have lost its answer, and still be asking for the file of an order that has now been
// put in doubt, or whose earlier attempt may be what was paid. Withholding a file changes its other
// orders, so that comes last.
Result<> OrderNews::tell(std::span<Order> orders, const iso20022::SendersIds& ids, BanksWord word) {
  std::set<std::string> files;
  std::vector<const Order*> revived;
  for (Order& order : orders) {
    word.attempt = attempt_of(order, ids);
    const OrderStage was = order.stage;
    // A debit may be of a wire that was typed in by hand, and only a report comes through the hub.
    if (!word.status.empty() && word.attempt == Attempt::present && !order.file.empty())
      hub_.orders.note_as_delivered(order.file);
    heed(hub_.orders, order, word, hub_.state().tenures);
    if (was == OrderStage::sent && order.stage != was &&
        (order.stage == OrderStage::unknown || word.attempt != Attempt::present))
      files.insert(order.file);
    if (was == OrderStage::cancelled && order.stage != was) revived.push_back(&order);
  }
  for (const Order* order : revived) PLEDGER_TRY(hub_.doubt_retries_of(*order));
  for (const std::string& file : files) PLEDGER_TRY(hub_.withhold(file));
  return {};
}

Result<bool> OrderNews::is_news(const Hash& hash) {
  wallet::Store& store = hub_.context.wallet.store();
  return store.get(kHeardTable, encode(hash)).map([&](const std::optional<Bytes>& row) {
    if (!row) store.put(kHeardTable, encode(hash), encode(true));
    return !row;
  });
}

Result<std::vector<Order>> OrderNews::orders_named(const iso20022::SendersIds& ids) {
  std::vector<Order> orders;
  if (!ids.end_to_end.empty() || !ids.instruction.empty() || !ids.uetr.empty()) {
    return hub_.orders.find_transfer(ids).map([&](auto&& found) {
      if (found) orders.push_back(std::move(*found));
      return orders;
    });
  }
  // A batch that the hub has made by itself may have any part of the file.
  const std::string message = message_named_by(ids);
  if (!ids.batch.empty() && !ids.batch.starts_with(message)) return orders;
  const auto file = message.empty() ? std::nullopt : hub_.file_of_message(message);
  PLEDGER_TRY(file);
  if (!*file) return orders;
  auto listed = hub_.orders_of(**file);
  PLEDGER_TRY(listed);
  rows_read_ += listed->size();
  // One that has been taken back no longer says which batch had it.
  std::erase_if(*listed, [&](const Order& order) {
    return order.file == (*file)->id && !ids.batch.empty() && order.batch != ids.batch;
  });
  return listed;
}

// A bank may cut a text anywhere, so its lines are searched as one.
Result<std::optional<Order>> OrderNews::order_quoted_in(const Movement& credit) const {
  static const RE2 kId("(PW[0-9A-Z]{20})|([0-9A-F]{8}(?:-[0-9A-F]{4}){3}-[0-9A-F]{12})");
  std::string said = absl::StrJoin(credit.remittance, "") + "|" + credit.note + "|" +
                     credit.ids.end_to_end + "|" + credit.ids.instruction;
  for (const iso20022::Invoice& invoice : credit.invoices)
    said += "|" + absl::StrJoin(invoice.names, "|");
  said = iso20022::plain_id(said);
  re2::StringPiece rest = said;
  for (iso20022::SendersIds ids; RE2::FindAndConsume(&rest, kId, &ids.end_to_end, &ids.uetr);) {
    absl::AsciiStrToLower(&ids.uetr);
    auto order = hub_.orders.find_transfer(ids);
    if (!order || *order) return order;
  }
  return std::nullopt;
}

}  // namespace pledger::hub
