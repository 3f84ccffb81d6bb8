// The numbers by which a wallet orders its open requests.
#pragma once

#include <optional>

#include "base/numbered.h"

namespace pledger::wallet {

// Names an open request. Tickets rise in order of entry.
using Ticket = Numbered<struct TicketTag>;
// Its place among the requests of its clerk or file. An approval can give it a later one.
using Rank = Numbered<struct RankTag>;
// Its place among the requests that its contract has admitted.
using Turn = Numbered<struct TurnTag>;

struct Admission {
  Turn turn;
  // It went ahead of an earlier request of its clerk or file, which it could do only with this
  // result. The number is its contract's.
  std::optional<uint8_t> only_as{};
};

using FileId = Numbered<struct FileIdTag>;
inline constexpr FileId kNoFile{};  // Of a request that was entered singly.

}  // namespace pledger::wallet
