#include "contracts/pool/api/hub/matching.h"

#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"

namespace pledger::hub {
namespace {

using iso20022::ListedMovement;
using iso20022::Movement;

// With thousands of paybacks pending, the planner takes a long turn between any two slices.
constexpr size_t kRowsInASlice = 2 * Slicer::kRows;
constexpr size_t kPaybacksInASlice = 16 * Slicer::kRows;
constexpr size_t kListedInASlice = 16 * Slicer::kRows;  // That reads no row.

// What keeps any movement from being matched.
std::optional<Error> fault_of(const Movement& movement, std::span<const Account> own) {
  const auto is_it = [&](const Account& one) { return is_account(one, movement.account, ""); };
  if (std::ranges::none_of(own, is_it))
    return Error{"other_account", "It is on an account that is not among the hub's."};
  if (!movement.is_booked) return Error{"pending", "The bank has not booked it yet."};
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

}  // namespace

Result<bool> Matching::advance() {
  PLEDGER_TRY(hub_.heed_tenure());
  PLEDGER_TRY(hub_.context.restore.check_confirmed());
  PLEDGER_TRY(hub_.context.wallet.losses().check_confirmed());
  if (const auto failure = hub_.context.wallet.store().failure()) return fail(*failure);
  if (phase_ == Phase::entering) return enter_some();
  if (phase_ == Phase::tracing) {
    if (Result<bool> has_more = traces_.catch_up(); !has_more || *has_more) return has_more;
    phase_ = Phase::listing;
  }
  if (phase_ == Phase::listing) list_some();
  if (phase_ == Phase::listing) return true;
  return (phase_ == Phase::taking ? take_some() : judge_some()).map([] { return true; });
}

void Matching::list_some() {
  const size_t end = std::min(next_ + kListedInASlice, file_.movements.size());
  for (; next_ < end; ++next_) recognition_.note_listed(file_.movements[next_]);
  if (next_ < file_.movements.size()) return;
  phase_ = Phase::taking;
  next_ = 0;
}

Result<> Matching::take_some() {
  const size_t movements = file_.movements.size();
  const size_t all = movements + file_.statuses.size();
  for (size_t rows = 0; next_ < all && rows < kRowsInASlice; ++next_, ++rows) {
    PLEDGER_TRY(next_ < movements ? take(file_.movements[next_])
                                  : take(file_.statuses[next_ - movements]));
    rows += news_.take_rows_read();  // One item may name a whole file's orders.
  }
  if (next_ < all) return {};
  std::ranges::stable_sort(in_turn_, {}, [](Credit* one) { return std::tie(one->movement->date); });
  phase_ = Phase::judging;
  next_ = 0;
  return {};
}

Result<> Matching::judge_some() {
  for (size_t rows = 0; next_ < in_turn_.size(); ++next_) {
    if (!credits_) credits_.emplace(hub_);
    const Result<bool> has_read = credits_->prepare_for(*in_turn_[next_]->movement);
    PLEDGER_TRY(has_read);
    if (*has_read || ++rows > kRowsInASlice) return {};
    PLEDGER_TRY(judge(*in_turn_[next_]));
  }
  // In the order of their ids, a batch of the store dirties a few pages and not one for each.
  std::erase_if(in_turn_, [](Credit* one) { return one->paybacks.empty(); });
  std::ranges::sort(in_turn_, {}, [](Credit* one) { return std::tie(one->turn, one->entry.id); });
  phase_ = Phase::entering;
  next_ = 0;
  return {};
}

Result<bool> Matching::enter_some() {
  for (size_t count = 0; next_ < in_turn_.size(); ++next_) {
    if (count >= kPaybacksInASlice) return true;
    count += in_turn_[next_]->paybacks.size();
    PLEDGER_TRY(save(*in_turn_[next_]));
  }
  return traces_.note_caught_up().map([] { return false; });
}

Result<> Matching::save(Credit& credit) {
  BankEntry& entry = credit.entry;
  if (entry.number != 0) {  // It was waiting, so a clerk may have decided on it meanwhile.
    const auto saved = hub_.entries.find(entry.id);
    const auto paybacks = paybacks_of(hub_.context, entry.id);
    PLEDGER_TRY(saved);
    PLEDGER_TRY(paybacks);
    if (!paybacks->all.empty() || saved->value().stage != EntryStage::waiting) {
      ++counts_.repeated;
      return {};
    }
  }
  if (credit.paybacks.empty()) {
    ++(credit.is_news ? counts_.waiting : counts_.repeated);
  } else {
    PLEDGER_TRY(enter_paybacks(hub_, *call_, entry, credit.paybacks));
    const wallet::Request& first = credit.paybacks.front();
    const wallet::RecordView record = hub_.context.wallet.find_unsealed(first.operation, first.ref);
    if (record && record->state().is_held) ++counts_.awaiting_approval;
    ++counts_.booked;
    entry.stage = EntryStage::booking;
  }
  hub_.entries.put(entry, EntryStage::waiting);
  return {};
}

Result<> Matching::take(const ListedMovement& movement) {
  auto found = recognition_.recognise(movement);
  PLEDGER_TRY(found);
  if (!*found) {
    ++counts_.repeated;
    return {};
  }
  auto& [entry, is_known, doubt, list] = **found;
  if (const auto earlier = unsaved_.find(entry.id); earlier != unsaved_.end()) {
    Credit& credit = earlier->second;
    if (!says_who_pays_what(*credit.movement) && says_who_pays_what(movement) &&
        movement.is_booked) {
      credit.entry.what = *(credit.movement = &movement);
      credit.list = list;
    }
    ++counts_.repeated;
    return {};
  }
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
  const Result<Verdict> verdict = match(entry, movement);
  PLEDGER_TRY(verdict);
  if (!*verdict && movement.is_credit) {
    Credit& credit = unsaved_[entry.id] = {entry, &movement, list, doubt, is_news};
    in_turn_.push_back(&credit);
    recognition_.note_unsaved(credit.entry);
    return {};
  }
  entry.reason = verdict->value_or(Error());
  ++(!*verdict ? counts_.confirmed : is_news ? counts_.waiting : counts_.repeated);
  if (*verdict && !movement.is_credit && movement.is_booked && entry.order.empty())
    traces_.note_debit(entry.id, movement);
  hub_.entries.put(entry, was);
  return {};
}

Result<> Matching::take(const iso20022::Status& status) {
  return news_.hear(status, file_.id).map([this](OrderNews::Effect effect) {
    const std::array counts{&counts_.repeated, &counts_.noted, &counts_.rejected, &counts_.waiting};
    ++*counts.at(static_cast<size_t>(effect));
  });
}

// With no verdict, it is a debit that has been matched or a credit that is yet to be judged.
Result<Verdict> Matching::match(BankEntry& entry, const ListedMovement& movement) {
  Result<Verdict> heard = news_.hear(entry, fault_of(movement, hub_.state().own_accounts));
  if (!heard || *heard || entry.stage == EntryStage::matched) return heard;
  if (movement.is_reversal) {
    return Error{"reversal",
                 movement.is_credit
                     ? "It reverses or returns a debit, and names no wire order."
                     : "It takes back a credit. If that was booked, reverse its payback."};
  }
  if (auto fault = fault_in_amount(movement)) return fault;
  if (movement.is_lump) return Error{"lump", "It is the sum of several transfers."};
  if (movement.may_be_a_reversal)
    return Error{"returned", "Its words or its code say that it may be a wire coming back."};
  // The first bank may have passed the order's id on as its own.
  if (movement.transaction_id.empty()) return std::nullopt;
  return hub_.orders.find(iso20022::plain_id(movement.transaction_id)).map([](const auto& order) {
    return order ? Verdict({"returned", "It has the id of the wire order " + order->id +
                                            ", so it may be that wire coming back."})
                 : std::nullopt;
  });
}

// A clerk must hear of a possible repeat whatever else is wrong, so a doubt is the first reason.
Result<> Matching::judge(Credit& credit) {
  Result<Credits::Reading> reading = credits_.value().read(credit.entry, *credit.movement);
  PLEDGER_TRY(reading);
  auto* paybacks = std::get_if<std::vector<wallet::Request>>(&*reading);
  const std::set<pool::Place> loans = paybacks ? loans_of(*paybacks) : std::set<pool::Place>();
  const Result<Verdict> doubt =
      credit.doubt
          ? credit.doubt
          : recognition_.doubt_about({credit.entry.id, *credit.movement, credit.list, loans});
  PLEDGER_TRY(doubt);
  if (*doubt || paybacks == nullptr) {
    credit.entry.reason = *doubt ? **doubt : std::get<Error>(*reading);
    return save(credit);
  }
  credit.paybacks = std::move(*paybacks);
  for (const wallet::Request& payback : credit.paybacks)
    credits_.value().note_coming(payback, /*is_entered=*/false);
  for (const pool::Place& loan : loans) credit.turn = std::max(credit.turn, last_turns_[loan] + 1);
  for (const pool::Place& loan : loans) last_turns_[loan] = credit.turn;
  return {};
}

}  // namespace pledger::hub
