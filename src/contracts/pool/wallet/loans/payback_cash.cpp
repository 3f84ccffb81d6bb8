#include "contracts/pool/wallet/loans/payback_cash.h"

#include <fmt/format.h>

namespace pledger::pool {
namespace {

constexpr std::string_view kPaybackCashTable = "payback_cash.1";  // By payback.
constexpr std::string_view kRepaymentWord = "PAYBACK ";
constexpr std::string_view kRedrawWord = "REVERSAL ";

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

Result<> PaybackCash::load() {
  return store_.list_as<Saved>(kPaybackCashTable).map([this](const std::vector<Saved>& all) {
    for (const Saved& saved : all) remember(saved);
  });
}

Result<> PaybackCash::erase_saved() { return store_.clear({kPaybackCashTable}); }

void PaybackCash::remember(const Saved& saved) {
  unspent_.emplace(saved.payback, saved.unspent);
  by_amount_.emplace(saved.unspent, saved.payback);
  total_ += saved.unspent;
}

void PaybackCash::set(const Place& payback, Amount unspent) {
  const Saved saved{payback, unspent};
  if (const auto before = unspent_.extract(saved.payback)) {
    by_amount_.erase({before.mapped(), saved.payback});
    total_ -= before.mapped();
  }
  Bytes key = wallet::ordered_key(saved.payback.position, saved.payback.index);
  if (unspent <= Amount{}) return store_.erase(kPaybackCashTable, std::move(key));
  remember(saved);
  store_.put(kPaybackCashTable, std::move(key), encode(saved));
}

Amount PaybackCash::left_of(const Place& payback) const {
  const auto found = unspent_.find(payback);
  return found != unspent_.end() ? found->second : Amount{};
}

void PaybackCash::apply(std::span<const wallet::HistoryLine> lines, Amount cash) {
  for (const wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr || own->outcome != wallet::Outcome::committed) continue;
    const wallet::Request& request = own->request;
    if (request.operation == to_wallet(Operation::repay)) {
      spend(request);
    } else if (request.operation == to_wallet(Operation::refund)) {
      set(parse_place(request.ref).value(), {});
    } else if (request.operation == to_wallet(Operation::draw)) {
      const std::optional<Place> payback = payback_of_redraw(request.ref);
      if (payback) set(*payback, left_of(*payback) + request.amount);
    }
  }
  while (!unspent_.empty() && total_ > cash) {
    const auto [oldest, left] = *unspent_.begin();
    set(oldest, left - (total_ - cash));
  }
}

void PaybackCash::spend(const wallet::Request& repayment) {
  if (const auto named = payback_of_repayment(repayment.ref)) {
    return set(*named, left_of(*named) - repayment.amount);
  }
  const auto like = by_amount_.lower_bound({repayment.amount, {}});
  if (like != by_amount_.end() && like->first == repayment.amount) set(like->second, {});
}

}  // namespace pledger::pool
