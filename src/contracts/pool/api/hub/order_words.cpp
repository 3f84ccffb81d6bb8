#include "contracts/pool/api/hub/order_words.h"

#include "contracts/pool/api/hub/wire_files.h"

namespace pledger::hub {
namespace {

using Kind = BanksWord::Kind;

bool adds_nothing(const Order& order, const BanksWord& word) {
  using enum OrderStage;
  if (word.kind == Kind::came_back)
    return word.attempt == Attempt::earlier || order.stage == cancelled;
  if (word.kind == Kind::debit) return false;
  // It can be neither sent nor cancelled, and a debit or a rejection that does not fit waits.
  if (order.stage == confirmed) return true;
  if (word.kind == Kind::rejection) {
    return word.attempt == Attempt::earlier || order.stage == rejected ||
           order.stage == cancelled || (order.stage == ready && order.is_sent_again());
  }
  return word.kind == Kind::progress && word.attempt == Attempt::present &&
         word.status == order.bank_status && order.may_have_been_wired();
}

OrderStage stage_after(const Order& order, const BanksWord& word, uint32_t tenure) {
  using enum OrderStage;
  const bool is_out = order.stage == sent && word.attempt != Attempt::earlier;
  switch (word.kind) {
    case Kind::debit:  // A statement may list a wire's return before its debit.
      return order.setback == Setback::returned ? unknown : confirmed;
    case Kind::progress:
    case Kind::pending_debit:
      return is_out ? sent : unknown;
    case Kind::rejection:  // In another tenure, it may have been sent again.
      return is_out && word.attempt == Attempt::present && order.tenure == tenure &&
                     !is_said_to_be_paid(order)
                 ? rejected
                 : unknown;
    case Kind::came_back:
    case Kind::doubt:
      return unknown;
  }
  return unknown;
}

// An administrator decides by these words, so each new doubt is added to the earlier ones.
std::string why_unknown(const Order& order, const BanksWord& word) {
  constexpr size_t kMostBytesKept = 1'000;
  std::string why;
  if (order.stage == OrderStage::unknown && order.why.size() < kMostBytesKept)
    why = order.why + " ";
  why += word.sentence;
  if (word.attempt == Attempt::earlier) return why + " That is of an earlier attempt.";
  if (word.attempt == Attempt::unstated) return why + " It does not say of which attempt.";
  if (word.kind != Kind::rejection || order.stage != OrderStage::sent) return why;
  return why + (is_said_to_be_paid(order)
                    ? " It had reported it as paid."
                    : " It may have been sent again before a restore or a recovery.");
}

void note(Order& order, const BanksWord& word) {
  if (word.attempt == Attempt::earlier) return;
  if (word.kind == Kind::rejection && word.attempt == Attempt::present &&
      order.setback == Setback::none && !is_said_to_be_paid(order))
    order.setback = Setback::rejected;
  if (word.kind == Kind::came_back) order.setback = Setback::returned;
  if (word.kind == Kind::debit) order.debit = word.entry;
  order.was_refused |= word.is_refusal && !is_said_to_be_paid(order);
  if (word.kind == Kind::progress && word.is_of_transfer) order.was_refused = false;
  order.has_pending_debit |= word.kind == Kind::pending_debit;
  const bool is_old_news = word.kind == Kind::progress && iso20022::means_paid(order.bank_status);
  if (!word.status.empty() && !is_old_news) order.bank_status = word.status;
}

}  // namespace

bool is_said_to_be_paid(const Order& order) {
  return iso20022::means_paid(order.bank_status) || order.has_pending_debit;
}

Attempt attempt_of(const Order& order, const iso20022::SendersIds& ids) {
  if (const std::string message = message_named_by(ids); is_short_id(kMessagePrefix, message)) {
    if (order.batch.starts_with(message)) return Attempt::present;
    if (order.is_sent_again()) return Attempt::earlier;
    if (!order.batch.empty()) return Attempt::unstated;  // A restore has lost that file.
  }
  if (!order.is_sent_again()) return Attempt::present;
  const std::string instruction = iso20022::plain_id(ids.instruction);
  for (Order then{.id = order.id}; then.attempt <= order.attempt; ++then.attempt) {
    if (instruction != then.instruction_id() && ids.uetr != then.uetr()) continue;
    if (then.attempt < order.attempt) return Attempt::earlier;
    if (!order.may_reuse_ids) return Attempt::present;
  }
  return Attempt::unstated;
}

void heed(Orders& orders, Order& order, const BanksWord& word, uint32_t tenure) {
  if (adds_nothing(order, word)) return;
  const OrderStage stage = stage_after(order, word, tenure);
  std::string why = stage == OrderStage::unknown    ? why_unknown(order, word)
                    : stage == OrderStage::rejected ? word.sentence
                                                    : "";
  note(order, word);
  if (stage == order.stage) ++order.revision;
  orders.move(order, stage, std::move(why));
}

}  // namespace pledger::hub
