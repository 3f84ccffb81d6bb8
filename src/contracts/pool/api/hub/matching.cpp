#include "contracts/pool/api/hub/matching.h"

#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"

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
  const size_t movements = file_.movements.size();
  const size_t all = movements + file_.statuses.size();
  for (rows_read_ = 0; next_ < all && rows_read_ < kRowsInASlice; ++next_, ++rows_read_) {
    PLEDGER_TRY(next_ < movements ? take(file_.movements[next_])
                                  : take(file_.statuses[next_ - movements]));
    rows_read_ += news_.take_rows_read();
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

Result<> Matching::take(const iso20022::Status& status) {
  return news_.hear(status, file_.id).map([this](OrderNews::Effect effect) {
    const std::array counts{&counts_.repeated, &counts_.noted, &counts_.rejected, &counts_.waiting};
    ++*counts.at(static_cast<size_t>(effect));
  });
}

Result<Verdict> Matching::match(BankEntry& entry, const Verdict& doubt) {
  const Movement& movement = *entry.movement();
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
  if (recognition_.is_taken_back(movement))
    return Error{"reversal", "Its file also has a debit that takes it back."};
  return doubt ? doubt : match_credit(entry);
}

Result<Verdict> Matching::match_credit(BankEntry& entry) {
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

}  // namespace pledger::hub
