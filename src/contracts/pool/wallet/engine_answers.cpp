// What a clerk is told of one request, beyond its outcome.
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {

std::optional<wallet::Undoing> undoing_of(const Payment& payment) {
  const std::string why =
      payment.objection ? ", because " + in_words(*payment.objection) + "." : ".";
  if (payment.status == PaymentStatus::returned) {
    return wallet::Undoing{"returned", "The bank returned this payment" + why, true};
  }
  if (payment.status != PaymentStatus::returning) return std::nullopt;
  // An acceptance may still be on its way, so it is too soon to pay again.
  return wallet::Undoing{"returning", "The bank is returning this payment" + why};
}

std::optional<wallet::Undoing> Engine::undoing_of_release(ledger::Position position,
                                                          const wallet::Request& release) const {
  const Amount amount = book().not_kept(position, release).value_or(Amount{});
  if (amount == Amount{}) return std::nullopt;
  return wallet::Undoing{"not_kept", "The bank returns " + to_string(amount) +
                                         " of this release, which was beyond the unused part of "
                                         "its line."};
}

std::string Engine::about(const wallet::Request& request) const {
  if (!answers_a_payment(from_wallet(request.operation))) return {};
  return received_payment(book(), request.ref).value_or(Payment()).ref;
}

wallet::RecordView Engine::record_of(const wallet::Request& request) const {
  wallet::RecordView record = host_->find_unsealed(request.operation, request.ref);
  const bool is_same = record && record->request().round == request.round &&
                       vocabulary().same_content(record->request(), request);
  return is_same ? record : nullptr;
}

bool Engine::awaits_held_draw(const wallet::RequestState& state) const {
  if (state.outcome || state.is_held || state.request.operation != to_wallet(Operation::pay))
    return false;
  const wallet::RecordView record = record_of(state.request);
  return record && open_->awaits_held_draw(*record);
}

Result<std::optional<Pair>> Engine::pair_of(const wallet::Request& half) const {
  const bool may_be_half =
      half.operation == to_wallet(Operation::draw) || half.operation == to_wallet(Operation::pay);
  if (!may_be_half) return std::nullopt;
  const wallet::RecordView record = record_of(half);
  if (auto pair = record ? pool::pair_of(*record) : std::nullopt) return pair;
  return saved_pair_of(host_->store(), half);
}

bool Engine::is_payment_to_a_bank(const wallet::RequestState& state) const {
  return state.request.operation == to_wallet(Operation::pay) &&
         state.outcome == wallet::Outcome::committed &&
         host_->follower().head()->registry().find(*state.request.to)->role == notes::Role::bank;
}

std::optional<Payment> Engine::payment_of(const wallet::RequestState& state) const {
  if (!is_payment_to_a_bank(state)) return std::nullopt;
  return book().payments().find(state.position, state.request.ref).value_or(std::nullopt);
}

std::optional<wallet::Undoing> Engine::undoing_of(const wallet::RequestState& state) const {
  if (!is_pools(state.request.operation) || state.outcome != wallet::Outcome::committed) {
    return std::nullopt;
  }
  if (const auto payment = payment_of(state)) return pool::undoing_of(*payment);
  const LedgerRequest request = from_wallet(state.request);
  if (auto corrected = lending_->undoing_of(request)) return corrected;
  if (request.operation == Operation::release)
    return undoing_of_release(state.position, state.request);
  if (!is_switch(request.operation)) return std::nullopt;
  // The book knows nothing yet of one that is in no seal.
  const wallet::RecordView unsealed = record_of(state.request);
  const bool is_stop = request.operation == Operation::stop;
  const bool holds =
      (unsealed || book().lent_to(*request.to).is_stopped == is_stop) &&
      !open_->has_under_way(is_stop ? Operation::resume : Operation::stop, *request.to,
                            unsealed ? unsealed->saved.rank : std::nullopt);
  if (holds) return std::nullopt;
  return is_stop ? wallet::Undoing{"resumed", "The line was resumed after this stop.", true}
                 : wallet::Undoing{"stopped", "The line was stopped after this resumption.", true};
}

}  // namespace pledger::pool
