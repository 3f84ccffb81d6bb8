// Orders are made from the history when a call needs them, so an acceptance itself costs no more
// at a bank with a hub than at any other.
#include "contracts/pool/api/hub/hub.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/wiring.h"
#include "wallet/recovery/lost_transfers.h"

namespace pledger::hub {
namespace {

constexpr std::array kFollowed{pool::Operation::accept, pool::Operation::cancel};

// Those of payments that said the same as this one. Every store counts alike.
Result<size_t> count_earlier_loans(const Context& context, const pool::Payment& payment) {
  const pool::Engine& engine = service::engine_of(context);
  const pool::Account account = engine.book().account_of(payment.line);
  return engine.lending()
      .loans()
      .and_then([&](const pool::LoanBook* book) { return book->find_all(account, payment.ref); })
      .map([&](const std::vector<pool::Loan>& loans) -> size_t {
        return std::ranges::count_if(loans, [&](const pool::Loan& loan) {
          return loan.id < payment.place && loan.amount == payment.amount;
        });
      });
}

// Whether the store may not have made the acceptance, or has been restored since. No clerk is told
// to wire such a one.
Result<bool> may_be_anothers(const Context& context, const wallet::HistoryEntry& entry,
                             const wallet::Request& acceptance) {
  return context.wallet.find_last_of(acceptance.operation, acceptance.ref)
      .map([&](const auto& state) {
        return !state || entry.clerk == wallet::kUnknownClerk || context.restore.is_unconfirmed() ||
               context.audit_trail.was_restored_since(state->entered_ms);
      });
}

bool predates_a_recovery(const Context& context, const pool::Payment& payment) {
  const ledger::EpochStart epoch = ledger::epoch_start_of(context.wallet.follower().head()->fields);
  return payment.place.position < epoch.first_position ||
         (epoch.epoch > 0 && pool::unpack_details(payment.details).value().is_asked_again);
}

}  // namespace

void Hub::when_up_to_date(const Call::Ptr& call, std::function<Result<>()> answer) {
  if (share_.periods.empty()) return read_history(kFollowed.size(), call, answer);
  context.wallet.when_current([this, call, answer = std::move(answer)](const Result<>& current) {
    current ? read_history(0, call, answer) : call->send_error(current.error());
  });
}

void Hub::read_history(size_t kind, const Call::Ptr& call,
                       const std::function<Result<>()>& answer) {
  const auto or_refuse = [call](const Result<>& done) {
    if (!done) call->send_error(done.error());
  };
  if (const Result<> heeded = heed_tenure(); !heeded || kind == kFollowed.size())
    return or_refuse(heeded.and_then(answer));
  const wallet::Operation operation = to_wallet(kFollowed.at(kind));
  const bool has_doubts = state_.doubts_since_ms != UINT64_MAX;
  const ledger::Position first = share_.periods.front().first;
  const uint64_t start = has_doubts || first == 0 ? 0 : wallet::sequence_after(first - 1);
  const uint64_t next = state_.next_sequences.at(kind);
  const wallet::HistoryQuery query{
      .from_sequence = std::max(start, next),
      .with_labels = wallet::label_of(operation) | wallet::kCommittedLabel,
      .newest_first = false,
      .limit = Slicer::kRows};
  const auto take = [=, this, tenure = state_.tenure](const auto& found) -> Result<> {
    PLEDGER_TRY(heed_tenure());
    const bool is_stale = tenure != state_.tenure || next != state_.next_sequences.at(kind);
    for (const wallet::HistoryEntry& entry : is_stale ? std::span(found).first(0) : found) {
      const auto* own = std::get_if<wallet::Decision>(&entry.what);
      if (own != nullptr && own->request.operation == operation)
        PLEDGER_TRY(kind == 0 ? take_acceptance(entry, own->request)
                              : take_cancellation(own->request));
      state_.next_sequences.at(kind) = entry.sequence + 1;
    }
    if (!found.empty()) save_state();
    const bool has_more = is_stale || found.size() == Slicer::kRows;
    read_history(is_stale ? 0 : kind + (has_more ? 0 : 1), call, answer);
    return {};
  };
  context.wallet.more_history(
      query, [or_refuse, take](const auto& found) { or_refuse(found.and_then(take)); });
}

// Gives the order that this payment has, perhaps from before a recovery, or else names `fresh`.
Result<std::optional<Order>> Hub::find_or_name(const pool::Payment& payment, Order& fresh) const {
  const ledger::LedgerId ledger = id_of(context.setup.charter);
  const auto namesakes = count_earlier_loans(context, payment);
  PLEDGER_TRY(namesakes);
  std::optional<Order> lost;
  for (uint32_t earlier = 0;; ++earlier) {
    fresh.id = order_id(ledger, context.wallet.follower().self()->name, fresh, earlier);
    auto order = orders.find(fresh.id);
    PLEDGER_TRY(order);
    if (!*order && earlier >= *namesakes) return lost;
    if (!*order) continue;
    const pool::Place& was = (*order)->payment;
    const auto now =
        wallet::LostTransfers::last_known(context.wallet.store(), {was.position, was.index});
    const auto its_payment = payment_of(**order);
    PLEDGER_TRY(now);
    PLEDGER_TRY(its_payment);
    if (was == fresh.payment || pool::Place{now->position, now->index} == fresh.payment)
      return order;
    if (!*its_payment) lost = std::move(*order);
  }
}

Result<> Hub::take_acceptance(const wallet::HistoryEntry& entry, const wallet::Request& request) {
  const pool::Place place = pool::parse_place(request.ref).value();
  const auto payment = service::engine_of(context).book().payments().find(place);
  PLEDGER_TRY(payment);
  if (!*payment || (*payment)->was_accepted_late) return {};
  const auto members = context.wallet.follower().head()->registry().members();
  Order fresh{.payment = place,
              .borrower = members.at((*payment)->line.borrower).name,
              .ref = (*payment)->ref,
              .amount = (*payment)->amount,
              .value_date = pool::unpack_details(request.details).value().value_date,
              .accepted_ms = entry.unix_time_ms};
  auto known = find_or_name(**payment, fresh);
  PLEDGER_TRY(known);
  if (*known) return (*known)->payment == place ? Result<>() : orders.rebind(**known, place);
  if (service::is_never_wired(context, request.ref)) return {};
  Result<bool> is_doubtful = may_be_anothers(context, entry, request);
  PLEDGER_TRY(is_doubtful);
  // With no clerk, another store made it while this one ran. A copy has that wired itself, but a
  // clone or a store that this one has replaced no longer can.
  if (entry.clerk.empty() && !*is_doubtful && !context.restore.is_only_copy()) return {};
  *is_doubtful |= entry.clerk.empty();
  if (!share_.has(entry.position) &&
      !(*is_doubtful && entry.unix_time_ms >= state_.doubts_since_ms))
    return {};
  if (predates_a_recovery(context, **payment)) {
    orders.move(fresh, OrderStage::unknown,
                "Its payment is older than a recovery of the ledger, so the wallet cannot tell "
                "whether it was wired before that.");
  } else if (*is_doubtful) {
    orders.move(fresh, OrderStage::unknown,
                "It may have been accepted at another copy of the wallet, or before a restore or a "
                "recovery, so the wallet cannot tell whether it was wired.");
  } else {
    orders.move(fresh, OrderStage::ready, "");
  }
  return {};
}

// Another copy of the wallet can cancel what this one has sent. That order keeps its stage.
Result<> Hub::take_cancellation(const wallet::Request& request) {
  auto order = orders.find(pool::parse_place(request.ref).value());
  PLEDGER_TRY(order);
  if (*order && !(*order)->may_have_been_wired())
    orders.move(**order, OrderStage::cancelled, "Its acceptance was cancelled.");
  return {};
}

}  // namespace pledger::hub
