// Everything that a bank says of an order passes through `heed`, and raises the order's revision.
// Only a plain rejection of the present attempt gives `rejected`, and only a debit that fits gives
// `confirmed`. News of progress leaves an order that is `sent` as it is. All else gives `unknown`.
#pragma once

#include "contracts/pool/api/hub/orders.h"

namespace pledger::hub {

bool is_said_to_be_paid(const Order& order);

// Which of the times that an order was given out a bank speaks of. Many reports and statements
// have only the id that all of them share.
enum class Attempt : uint8_t { present, earlier, unstated };
Attempt attempt_of(const Order& order, const iso20022::SendersIds& ids);

struct BanksWord {
  enum class Kind : uint8_t {
    progress,       // It has the transfer, or has paid it.
    pending_debit,  // So no later rejection is plain.
    rejection,      // A plain one.
    debit,          // A booked one, of the right amount.
    came_back,
    doubt,
  };

  Kind kind{};
  Attempt attempt{};
  std::string sentence;
  std::string status{};         // A report's code.
  std::string entry{};          // A debit's id.
  bool is_refusal = false;      // See Order::was_refused.
  bool is_of_transfer = false;  // A status of this transfer alone, and not of its batch or file.
};

// Saves the order, unless the word adds nothing to what is known. `tenure` is the present one.
void heed(Orders& orders, Order& order, const BanksWord& word, uint32_t tenure);

}  // namespace pledger::hub
