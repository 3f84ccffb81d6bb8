// The open requests of versions 2 and 3 of the tables. The pool kept their order and their pairs in
// tables of its own, and each request now has that in its record.
#pragma once

#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::wallet::version3 {

struct Pending {
  Ticket ticket;
  FileId file;
  RequestState state;
  std::optional<Outcome> ruling{};
};

// What a payment belongs to.
struct Link {
  Ticket pay;
  Ticket draw;
  std::optional<MemberId> bank{};  // Set if the draw was entered for it.
  uint8_t stage = 0;               // Zero until the draw is in a seal.
};

Result<> upgrade_open_requests(Store& store);

}  // namespace pledger::wallet::version3
