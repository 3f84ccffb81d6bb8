#include "contracts/pool/wallet/undoing.h"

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

std::optional<wallet::Undoing> undoing_of_release(const LineBook& book, ledger::Position position,
                                                  const std::string& ref) {
  const Amount amount = book.not_kept(position, ref).value_or(Amount{});
  if (amount == Amount{}) return std::nullopt;
  return wallet::Undoing{"not_kept", "The bank returns " + to_string(amount) +
                                         " of this release, which was beyond the unused part of "
                                         "its line."};
}

wallet::Undoing undoing_of_switch(Operation operation) {
  if (operation == Operation::stop) {
    return {"resumed", "The line was resumed after this stop.", true};
  }
  return {"stopped", "The line was stopped after this resumption.", true};
}

}  // namespace pledger::pool
