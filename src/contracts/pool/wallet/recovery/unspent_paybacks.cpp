#include "contracts/pool/wallet/recovery/unspent_paybacks.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kUnspentTable = "unspent_before_recovery.1";  // One row, with no key.

}  // namespace

Result<> UnspentPaybacks::load() {
  if (is_loaded_) return {};
  return store_.get_as<Saved>(kUnspentTable, {}).map([this](std::optional<Saved>&& saved) {
    saved_ = std::move(saved);
    is_loaded_ = true;
  });
}

Result<> UnspentPaybacks::save(const PaybackCash& cash, ledger::Position epoch_start,
                               ledger::Position end) {
  PLEDGER_TRY(load());
  if (saved_ && saved_->first_open == 0) {
    if (epoch_start >= saved_->end)
      saved_->replayed_from = std::min(saved_->replayed_from, epoch_start);
    store_.put(kUnspentTable, {}, encode(*saved_));
    return {};
  }
  saved_ = Saved{end, saved_ ? std::move(saved_->unspent) : std::vector<Left>()};
  for (const auto& [payback, left] : cash.unspent()) saved_->unspent.push_back({payback, left});
  store_.put(kUnspentTable, {}, encode(*saved_));
  return {};
}

Result<> UnspentPaybacks::on_spending(ledger::Position was_at) {
  PLEDGER_TRY(load());
  if (!saved_) return {};
  const bool is_counted =
      was_at < saved_->end || (was_at >= saved_->replayed_from && was_at != UINT64_MAX);
  if (!is_counted && !std::exchange(saved_->has_spent_since, true))
    store_.put(kUnspentTable, {}, encode(*saved_));
  return {};
}

Result<> UnspentPaybacks::put_back(PaybackCash& cash, const wallet::LostTransfers& transfers,
                                   Amount most, ledger::Position head_end) {
  PLEDGER_TRY(load());
  if (!saved_ || saved_->first_open == head_end) return {};
  std::map<Place, PaybackCash::Unspent> wanted;
  std::vector<Left> missing;
  for (const auto& [id, left] : std::ranges::subrange(
           cash.unspent().lower_bound({saved_->first_open}), cash.unspent().end())) {
    if (transfers.spots_of({id.position, id.index}).back().position < saved_->end)
      wanted[id] = {{}, left.bank};
  }
  for (const auto& [was, left] : saved_->unspent) {
    const auto now = wallet::LostTransfers::last_known(store_, {was.position, was.index});
    PLEDGER_TRY(now);
    const Place id{now->position, now->index};
    transfers.is_missing(*now) ? missing.push_back({id, left}) : void(wanted[id] = left);
  }
  for (const auto& [id, left] : wanted) {
    const auto found = cash.unspent().find(id);
    const Amount change =
        left.amount - (found != cash.unspent().end() ? found->second.amount : Amount{});
    if (change < Amount{} || (change > Amount{} && !saved_->has_spent_since))
      cash.add(id, left.bank, change);
  }
  cash.keep_within(most);
  if (transfers.awaits_any_before(UINT64_MAX)) {
    const bool has_changed = !wanted.empty() || saved_->has_spent_since || saved_->first_open == 0;
    saved_ = Saved{saved_->end, std::move(missing), false, head_end};
    if (has_changed) store_.put(kUnspentTable, {}, encode(*saved_));
    return {};
  }
  saved_.reset();
  store_.erase(kUnspentTable, {});
  return {};
}

}  // namespace pledger::pool
