// A bank cannot see its borrower's draws and repayments, so after a recovery its cuts, paybacks and
// reversals may come back ahead of them. The borrower's wallet knows the old order, and goes by it.
#include "contracts/pool/wallet/loans/lost_refunds.h"
#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {
namespace {

// Looks back as far as the position `first`.
std::optional<Place> last_posting(const Postings& postings, MemberId bank, ledger::Position first,
                                  absl::FunctionRef<bool(const Posting&)> is_wanted) {
  constexpr size_t kPage = 64;
  const Account line{false, bank};
  wallet::KeyRange keys{Postings::key(line, {first}), keys_of(false, bank).end, true};
  for (;;) {
    const std::vector page = postings.read(keys, kPage).value_or(std::vector<Posting>());
    if (page.empty()) return std::nullopt;
    if (const auto found = std::ranges::find_if(page, is_wanted); found != page.end())
      return found->step;
    keys.pass(Postings::key(line, page.back().step));
  }
}

std::optional<Place> payback_behind(const wallet::Request& duty) {
  switch (from_wallet(duty.operation)) {
    case Operation::repay:
      return payback_of_repayment(duty.ref);
    case Operation::draw:
      return payback_of_redraw(duty.ref);
    case Operation::refund:
      return parse_place(duty.ref);
    default:
      return std::nullopt;
  }
}

// The last transfer from which a borrower's duty follows. A lender's duties have none.
std::optional<Place> cause_of(const wallet::Request& duty, const LineBook& book) {
  if (duty.operation == to_wallet(Operation::release)) {
    return last_posting(book.postings(), *duty.to, 0,
                        [](const Posting& one) { return one.kind == Posting::cut; });
  }
  const std::optional<Place> payback = payback_behind(duty);
  const auto reversal = payback ? book.reversals().find(*payback) : book.reversals().end();
  if (reversal == book.reversals().end()) return payback;
  return last_posting(
      book.postings(), reversal->second.line.lender, payback->position,
      [&](const Posting& one) { return one.kind == Posting::reversal && one.id == payback; });
}

}  // namespace

// Nothing else becomes of a payback while its lost repayment is being asked for again.
bool PoolReplay::is_premature(const wallet::Request& duty) const {
  const wallet::RequestReplay& replay = parts_.host.replay();
  if (const std::optional<Place> payback = payback_behind(duty)) {
    for (const auto [position, index] :
         replay.transfers().spots_of({payback->position, payback->index})) {
      const wallet::RecordView lost = parts_.host.find_unsealed(
          to_wallet(Operation::repay), ref_of_repayment({position, index}));
      if (lost && !lost->saved.ruling && replay.is_step(*lost)) return true;
    }
    // A refund takes two turns of the timer, so another duty may have passed it.
    if (duty.operation != to_wallet(Operation::repay) &&
        replay.duties_end() < wallet::Past::kUnknown &&
        !had_begun_refund(parts_.host, *payback, replay.duties_end())) {
      return true;
    }
  }
  const std::optional<Place> cause = cause_of(duty, book());
  return cause &&
         replay.transfers().origin_of({cause->position, cause->index}) >= replay.duties_end();
}

// A refund is not due while its payback's repayment is being withdrawn.
bool PoolReplay::is_about_to_spend_a_payback() const {
  const wallet::Operation repay = to_wallet(Operation::repay);
  const auto is_being_closed = [&](const auto& reversal) {
    const wallet::Request repayment{repay, ref_of_repayment(reversal.first)};
    return !reversal.second.is_refunded && parts_.host.find_unsealed(repay, repayment.ref) &&
           !is_premature(repayment);
  };
  return std::ranges::any_of(book().reversals(), is_being_closed) ||
         std::ranges::any_of(parts_.due_unasked(Slicer::kRows), [](const wallet::Request& duty) {
           return payback_behind(duty).has_value();
         });
}

bool PoolReplay::came_after(const Place& transfer, ledger::Position was_at) const {
  return parts_.host.replay().transfers().origin_of({transfer.position, transfer.index}) > was_at;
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

void PoolReplay::on_entered(const wallet::RequestRecord& record) {
  if (parts_.host.replay().repeats(record))
    repeated_refs_.insert(judging::number_of(record.request().ref));
}

void PoolReplay::on_settled(const wallet::RequestRecord& record) {
  if (!repeated_refs_.empty() && !record.second)
    repeated_refs_.erase(judging::number_of(record.request().ref));
}

ledger::Position PoolReplay::old_position_of(const wallet::Request& request) const {
  const wallet::RecordView record =
      repeated_refs_.empty() ? nullptr : parts_.host.find_unsealed(request.operation, request.ref);
  return record ? parts_.host.replay().repeats(*record).value_or(UINT64_MAX) : UINT64_MAX;
}

}  // namespace pledger::pool
