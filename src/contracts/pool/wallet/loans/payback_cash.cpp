#include "contracts/pool/wallet/loans/payback_cash.h"

#include <fmt/format.h>

namespace pledger::pool {
namespace {

constexpr std::string_view kPaybackCashTable = "payback_cash.1";  // By payback.
constexpr std::string_view kRepaymentWord = "PAYBACK ";
constexpr std::string_view kRedrawWord = "REVERSAL ";

struct SavedCash {
  Place payback;
  Amount unspent;
  std::optional<MemberId> bank;
};
bool read_custom(Decoder& in, SavedCash& saved) { return read_as_far_as_stored(in, saved); }

std::optional<Place> place_after(std::string_view word, std::string_view ref) {
  if (!ref.starts_with(word)) return std::nullopt;
  ref.remove_prefix(word.size());
  return parse_place(ref.substr(0, ref.find(' ')));
}

}  // namespace

std::string ref_of_repayment(const Place& payback) {
  return fmt::format("{}{}", kRepaymentWord, to_string(payback));
}

std::string ref_of_redraw(const Place& payback, unsigned attempt) {
  return fmt::format("{}{} #{}", kRedrawWord, to_string(payback), attempt);
}

std::optional<Place> payback_of_repayment(std::string_view ref) {
  return place_after(kRepaymentWord, ref);
}

std::optional<Place> payback_of_redraw(std::string_view ref) {
  return place_after(kRedrawWord, ref);
}

Result<> PaybackCash::load(
    absl::FunctionRef<Result<std::optional<MemberId>>(const Place&)> bank_of) {
  const auto all = store_.list_as<SavedCash>(kPaybackCashTable);
  PLEDGER_TRY(all);
  for (const SavedCash& saved : *all) {
    if (saved.bank) {
      remember(saved.payback, {saved.unspent, *saved.bank});
    } else {
      PLEDGER_TRY(bank_of(saved.payback).map([&](std::optional<MemberId> bank) {
        add(saved.payback, bank.value_or(0), bank ? saved.unspent : Amount{});
      }));
    }
  }
  return {};
}

Result<> PaybackCash::erase_saved() { return store_.clear({kPaybackCashTable}); }

void PaybackCash::remember(const Place& payback, Unspent unspent) {
  unspent_.emplace(payback, unspent);
  by_amount_.emplace(unspent.amount, payback);
  total_ += unspent.amount;
}

void PaybackCash::add(const Place& payback, MemberId bank, Amount amount) {
  if (const auto before = unspent_.extract(payback)) {
    by_amount_.erase({before.mapped().amount, payback});
    total_ -= before.mapped().amount;
    amount += before.mapped().amount;
  }
  Bytes key = wallet::ordered_key(payback.position, payback.index);
  if (amount <= Amount{}) return store_.erase(kPaybackCashTable, std::move(key));
  remember(payback, {amount, bank});
  store_.put(kPaybackCashTable, std::move(key), encode(SavedCash{payback, amount, bank}));
}

Amount PaybackCash::take(Place payback, Amount amount) {
  const auto found = unspent_.find(payback);
  if (found == unspent_.end()) return {};
  const Amount taken = std::min(amount, found->second.amount);
  add(payback, found->second.bank, -taken);
  return taken;
}

PaybackCash::Shares PaybackCash::shares_for(const LineBook::Reversal& reversal,
                                            absl::FunctionRef<Amount(const Place&)> kept) const {
  Shares shares;
  Amount left = reversal.amount;
  const auto draw_on = [&](const std::pair<const Place, Unspent>& one) {
    if (one.second.bank != reversal.line.lender || shares.contains(one.first)) return;
    const Amount share = std::min(left, one.second.amount - kept(one.first));
    if (share <= Amount{}) return;
    shares[one.first] = share;
    left -= share;
  };
  if (const auto own = unspent_.find(reversal.payback); own != unspent_.end()) draw_on(*own);
  for (auto other = unspent_.rbegin(); other != unspent_.rend() && left > Amount{}; ++other)
    draw_on(*other);
  return shares;
}

void PaybackCash::apply(std::span<const wallet::HistoryLine> lines, const LineBook& book,
                        Amount cash, IsLater is_later, IsKept is_kept, HasOwnCash has_own_cash) {
  const auto reversal_of = [&](std::optional<Place> payback) -> const LineBook::Reversal* {
    const auto found = payback ? book.reversals().find(*payback) : book.reversals().end();
    return found != book.reversals().end() ? &found->second : nullptr;
  };
  const wallet::Request* last = nullptr;
  for (const wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr || own->outcome != wallet::Outcome::committed) continue;
    const wallet::Request& request = *(last = &own->request);
    if (request.operation == to_wallet(Operation::repay)) {
      spend(request, is_later, is_kept, has_own_cash);
    } else if (request.operation == to_wallet(Operation::refund)) {
      const LineBook::Reversal* reversal = reversal_of(parse_place(request.ref));
      if (reversal == nullptr) continue;
      for (const auto& [payback, share] :
           shares_for(*reversal, [](const Place&) { return Amount{}; }))
        take(payback, share);
    } else if (request.operation == to_wallet(Operation::draw)) {
      const LineBook::Reversal* reversal = reversal_of(payback_of_redraw(request.ref));
      if (reversal != nullptr) add(reversal->payback, reversal->line.lender, request.amount);
    }
  }
  for (auto next = unspent_.begin(); last != nullptr && total_ > cash && next != unspent_.end();) {
    const Place payback = next->first;
    if (!is_later(*last, payback)) take(payback, total_ - cash);
    next = unspent_.upper_bound(payback);
  }
  keep_within(cash);
}

void PaybackCash::keep_within(Amount cash) {
  while (!unspent_.empty() && total_ > cash) take(unspent_.begin()->first, total_ - cash);
}

void PaybackCash::spend(const wallet::Request& repayment, IsLater is_later, IsKept is_kept,
                        HasOwnCash has_own_cash) {
  Amount left = repayment.amount;
  auto like = by_amount_.lower_bound({left, {}});
  while (like != by_amount_.end() && like->first == left && is_later(repayment, like->second))
    ++like;
  if (const auto named = payback_of_repayment(repayment.ref)) {
    take(*named, left);
  } else if (const auto redrawn = payback_of_redraw(repayment.ref)) {
    take(*redrawn, left);
  } else if (like != by_amount_.end() && like->first == left) {
    take(like->second, left);
  } else if (!unspent_.empty() && !has_own_cash(repayment)) {
    for (auto next = unspent_.begin(); left > Amount{} && next != unspent_.end();) {
      const Place payback = next->first;
      if (!is_kept(payback) && !is_later(repayment, payback)) left -= take(payback, left);
      next = unspent_.upper_bound(payback);
    }
  }
}

}  // namespace pledger::pool
