// Keeps the old order between a member's lost requests and what other members had sent it.
//
// Both sides of a line know the order of its history, and each waits for the other's turn. A bank
// cannot see its borrower's draws and repayments, so its requests may come back ahead of those.
// The borrower's wallet then goes by the old order.
#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {

namespace {

// A busy line has thousands of these, and taking turns over each would make a replay far slower
// than the history was. They need not: one that comes early only adds to what the other side can
// use, and one that lacks something fails its trial, and waits.
bool is_routine(Operation operation) {
  using enum Operation;
  return std::ranges::count(std::array{pay, accept, return_payment, write_off, write_back},
                            operation) > 0;
}

}  // namespace

bool PoolReplay::awaits_its_line(const LedgerRequest& request, ledger::Position was_at,
                                 const wallet::LostTransfers& transfers) const {
  using enum Operation;
  if (!request.to) return false;
  const bool is_bank = parts_.host.follower().self()->role == notes::Role::bank;
  const bool is_between_banks = is_bank && sealed({judging::Counter::is_bank, *request.to}) != 0;
  const auto comes_first = [&](const wallet::TransferSpot& was, const wallet::Transfer& lost) {
    const Operation theirs = from_wallet(lost.operation);
    // These change nothing that the line can take, and may come back in another form.
    if (theirs == return_release || (theirs == accept && !is_bank)) return false;
    if (theirs == grant && is_routine(request.operation)) return false;  // Its trial will tell.
    if (!is_routine(theirs) || !is_routine(request.operation)) return true;
    // Between banks an acceptance is also a payback on the other line. So the order decides which
    // is a loan and which a set-off, and what is left to write off.
    if (is_between_banks && (theirs == accept || request.operation == accept)) {
      const Operation other = theirs == accept ? request.operation : theirs;
      if (other != pay && other != return_payment) return true;
    }
    // A payment that had been over the line would fit after a later payback or return, and take
    // the room of a later one.
    return theirs == pay && (request.operation == pay || request.operation == return_payment) &&
           parts_.host.find_unsealed(to_wallet(return_payment),
                                     to_string(Place{was.position, was.index}));
  };
  return transfers.awaits(*request.to, was_at, comes_first);
}

// It could spend other cash than it had, which the wallet would then repay, or draw again.
bool PoolReplay::awaits_its_cash(const LedgerRequest& request, ledger::Position was_at,
                                 const wallet::LostTransfers& transfers) const {
  using enum Operation;
  const bool may_spend_a_payback =
      request.operation == pay && !parts_.lending.payback_cash().unspent().empty();
  if (request.operation != repay && !may_spend_a_payback) return false;
  // A draw-and-pay that has no known place in the lost history draws its own cash, as a new one
  // does.
  if (request.operation == pay && was_at >= wallet::Past::kUnknown &&
      parts_.host.find_unsealed(to_wallet(draw), request.ref)) {
    return false;
  }
  const auto brings_cash = [&](const wallet::TransferSpot&, const wallet::Transfer& lost) {
    return (lost.operation == to_wallet(pay) && lost.amount > Amount{}) ||
           (lost.operation == to_wallet(return_payment) && request.operation == repay);
  };
  return std::ranges::any_of(book().lines(), [&](const auto& line) {
    return transfers.awaits(line.first.lender, was_at, brings_cash);
  });
}

bool PoolReplay::came_after(const Place& transfer, ledger::Position was_at) const {
  return parts_.host.replay().transfers().came_after({transfer.position, transfer.index}, was_at);
}

Amount PoolReplay::payback_cash_after(ledger::Position was_at) const {
  const auto& unspent = parts_.lending.payback_cash().unspent();
  Amount cash;
  for (auto each = unspent.lower_bound({was_at}); each != unspent.end(); ++each) {
    if (came_after(each->first, was_at)) cash += each->second.amount;
  }
  return cash;
}

bool PoolReplay::came_after(const Place& payback, const wallet::Request& request) const {
  return came_after(payback, old_position_of(request));
}

Amount PoolReplay::payback_cash_after(std::span<const Decision> decisions) const {
  ledger::Position was_at = UINT64_MAX;
  for (const auto& [request, outcome] : decisions) {
    if (outcome == Outcome::committed && !repeated_refs_.empty())
      was_at = old_position_of(to_wallet(request));
  }
  return payback_cash_after(was_at);
}

Result<> PoolReplay::save_before_forgetting() const {
  const wallet::SharedSeal& head = parts_.host.follower().head();
  return head ? unspent_paybacks_.save(parts_.lending.payback_cash(),
                                       ledger::epoch_start_of(head->fields).first_position,
                                       head->header.end)
              : Result<>();
}

Result<> PoolReplay::put_back_unspent_paybacks() {
  const wallet::RequestReplay& replay = parts_.host.replay();
  if (!replay.may_derive({to_wallet(Operation::repay)})) return {};
  return unspent_paybacks_.put_back(parts_.lending.payback_cash(), replay.transfers(),
                                    Amount{int64_t(sealed({judging::Counter::other_cash}))},
                                    parts_.host.follower().head()->header.end);
}

void PoolReplay::on_entered(const wallet::RequestRecord& record) {
  const std::optional<ledger::Position> was_at = parts_.host.replay().repeats(record);
  if (was_at) repeated_refs_.emplace(judging::number_of(record.request().ref), record.ticket());
  const Operation operation = from_wallet(record.request().operation);
  // After a read that fails the store saves nothing more.
  if (!record.saved.ruling && (operation == Operation::repay || operation == Operation::refund))
    (void)unspent_paybacks_.on_spending(was_at.value_or(UINT64_MAX));
}

void PoolReplay::on_settled(const wallet::RequestRecord& record) {
  if (!repeated_refs_.empty() && !record.second)
    repeated_refs_.erase({judging::number_of(record.request().ref), record.ticket()});
}

void PoolReplay::take_back(const wallet::RequestRecord& record) const {
  repeated_refs_.erase({judging::number_of(record.request().ref), record.ticket()});
  parts_.open.forget(record);
}

ledger::Position PoolReplay::old_position_of(const wallet::Request& request) const {
  const wallet::RecordView record =
      repeated_refs_.empty() ? nullptr : parts_.host.find_unsealed(request.operation, request.ref);
  const auto was_at = record ? parts_.host.replay().repeats(*record) : std::nullopt;
  return was_at ? first_position_of(request, *was_at) : UINT64_MAX;
}

// An earlier replay may have put it behind paybacks that it had not been able to spend.
ledger::Position PoolReplay::first_position_of(const wallet::Request& request,
                                               ledger::Position was_at) const {
  return parts_.host.replay().losses().first_position_of(request).value_or(was_at);
}

}  // namespace pledger::pool
