// Where a request stands that one member addressed to another. A bank accepts or returns a payment
// under this as its reference, so that no copy or restore of its wallet can decide it twice.
#pragma once

#include <string>

#include "ledger/types.h"

namespace pledger::pool {

struct Place {
  ledger::Position position = 0;
  // Among the transaction's addressed requests. It would show the receiver how many others there
  // were if it counted those too.
  uint8_t index = 0;
  auto operator<=>(const Place&) const = default;
};

// Such as "P1042-0". The letter keeps a spreadsheet from reading it as a date.
std::string to_string(const Place& place);
// Accepts only what to_string gives.
std::optional<Place> parse_place(std::string_view text);
// An id as a clerk may type any reference, in the spelling of to_string. Other text is no id after
// it.
std::string respell_id(std::string_view text);

}  // namespace pledger::pool
