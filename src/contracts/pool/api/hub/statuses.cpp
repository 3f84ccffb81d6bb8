// What a status report says of orders. It confirms none: only a debit does.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "contracts/pool/api/hub/order_news.h"
#include "contracts/pool/api/hub/paybacks.h"
#include "crypto/hash.h"

namespace pledger::hub {

using iso20022::Status;

// A file's statuses come narrowest first.
BanksWord OrderNews::word_in(const Status& status) {
  using enum BanksWord::Kind;
  std::vector<std::string> words = status.reasons;
  if (!status.note.empty()) words.push_back(status.note);
  const std::string why = words.empty() ? "no reason given" : absl::StrJoin(words, ", ");
  const auto word = [&](BanksWord::Kind kind, const std::string& said) {
    return BanksWord{.kind = kind,
                     .sentence = "The bank " + said + ".",
                     .status = status.code,
                     .is_of_transfer = status.scope == Status::Scope::transfer};
  };
  const std::string& message = status.ids.message;
  const bool is_wide = status.scope != Status::Scope::transfer;
  // The rest of a batch is on its way if the report says which of its transfers are not.
  if (status.is_progress() ||
      (is_wide && status.code == "PART" && have_a_setback_.contains(message))) {
    return word(progress, fmt::format("has reported it as {} ({})",
                                      iso20022::means_paid(status.code) ? "paid" : "on its way",
                                      status.code));
  }
  if (!is_wide || status.is_rejection() || status.code == "PART") have_a_setback_.insert(message);
  if (status.is_about_a_duplicate()) have_a_duplicate_.insert(message);
  if (status.is_about_a_duplicate() || (is_wide && have_a_duplicate_.contains(message)))
    return word(doubt, "speaks of a duplicate (" + why + "), so it may have gone before");
  if (status.is_plain_rejection()) return word(rejection, "rejected it (" + why + ")");
  BanksWord unclear =
      word(doubt, fmt::format("has reported {} ({}), which does not prove that it is unpaid",
                              status.code.empty() ? "no status" : status.code, why));
  unclear.is_refusal = !is_wide;
  return unclear;
}

Result<OrderNews::Effect> OrderNews::hear(const Status& status, const std::string& file_id) {
  const bool is_of_transfer = status.scope == Status::Scope::transfer;
  const iso20022::SendersIds& ids = status.ids;
  const bool lacks_its_id =
      is_of_transfer ? ids.end_to_end.empty() && ids.instruction.empty() && ids.uetr.empty()
                     : status.scope == Status::Scope::batch && ids.batch.empty();
  auto orders = lacks_its_id ? std::vector<Order>() : orders_named(ids);
  PLEDGER_TRY(orders);
  const Hash hash = crypto::hash<Hash>("pledger.hub.status", file_id, status);
  const BanksWord word = word_in(status);
  const bool is_progress = word.kind == BanksWord::Kind::progress;
  if (orders->empty()) {
    hub_.orders.note_stray(ids);
    return is_progress ? Effect::noted : keep_for_a_clerk(status, hash, {});
  }
  std::erase_if(*orders, [&](const Order& order) {
    const bool has_own = !have_own_status_.insert(order.id).second;
    if (is_of_transfer) return false;
    // An earlier report has taken it out of the batch, and this one is about the rest.
    const bool was_rejected = order.setback == Setback::rejected ||
                              (order.was_refused && !order.may_have_been_wired()) ||
                              (order.attempt > 0 && attempt_of(order, ids) == Attempt::earlier);
    return has_own || (was_rejected && !iso20022::means_paid(status.code) &&
                       (is_progress || status.code == "PART"));
  });
  const auto is_new = is_news(hash);
  PLEDGER_TRY(is_new);
  if (!*is_new) return Effect::repeated;
  const std::vector<Order> before = *orders;
  PLEDGER_TRY(tell(*orders, ids, word));
  if (is_progress) return Effect::noted;
  const auto is_gainsaid = [&](const Order& order) {
    return order.stage == OrderStage::confirmed && attempt_of(order, ids) != Attempt::earlier;
  };
  if (status.is_rejection() && std::ranges::any_of(*orders, is_gainsaid))
    return keep_for_a_clerk(status, hash, *orders);
  const bool has_changed =
      !std::ranges::equal(before, *orders, {}, &Order::revision, &Order::revision);
  return has_changed && status.is_rejection() ? Effect::rejected : Effect::noted;
}

Result<OrderNews::Effect> OrderNews::keep_for_a_clerk(const Status& status, const Hash& hash,
                                                      std::span<const Order> orders) {
  if (!status.is_rejection()) return Effect::noted;
  BankEntry entry{.id = short_id(kEntryPrefix, hash),
                  .what = status,
                  .read_ms = hub_.context.loop.unix_time_ms(),
                  .reason = {"unknown_order", "It rejects what is no wire order of this wallet."}};
  if (!orders.empty()) entry.reason = {"gainsaid", "It rejects an order that is confirmed."};
  if (orders.size() == 1) entry.order = orders.front().id;
  return hub_.entries.find(entry.id).map([&](const std::optional<BankEntry>& known) {
    if (!known) hub_.entries.put(entry, entry.stage);
    return known ? Effect::repeated : Effect::waiting;
  });
}

}  // namespace pledger::hub
