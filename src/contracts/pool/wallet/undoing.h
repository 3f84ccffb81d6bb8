// The ways in which a request of the pool can commit and still fail its purpose.
#pragma once

#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

// For a payment that the member made: it was sent back, or is about to be.
std::optional<wallet::Undoing> undoing_of(const Payment& payment);

// For a release that the member made at `position`: the bank gives some or all of it back.
std::optional<wallet::Undoing> undoing_of_release(const LineBook& book, ledger::Position position,
                                                  const std::string& ref);

// For a stop or a resumption that the opposite one has followed.
wallet::Undoing undoing_of_switch(Operation operation);

}  // namespace pledger::pool
