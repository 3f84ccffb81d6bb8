// A line's credit can be used only from the day on which it came. So a use with a value date must
// be covered on that day, and on every later one.
#pragma once

#include <map>

#include "contracts/pool/wallet/postings.h"

namespace pledger::pool {

// What paybacks have added to a line's credit, or taken from it, by value date.
using CreditMoves = std::map<Date, Amount>;

// It reads only the postings that were made since the earliest day that it is asked about, and each
// of them once.
class CreditDays {
 public:
  explicit CreditDays(wallet::Store& store) : postings_(store) {}

  // The least credit that the line has from that day on, once the `coming` moves are made too.
  Result<Amount> least_from(Date day, const Account& account, const CreditLine& line,
                            CreditMoves coming);

 private:
  // Of the postings from `first` to `last`.
  struct Read {
    UtcOffset offset;
    Place first;
    Place last;
    uint64_t last_ms = 0;          // A recovery may put another posting at that step.
    Date whole_after = kLastDate;  // No earlier posting has a later value date.
    CreditMoves moves{};
  };

  Result<> read_newer(const Account& account, Read& read) const;
  Result<> read_back_to(Date day, const Account& account, Read& read) const;
  Result<> count(const Posting& posting, Read& read) const;

  Postings postings_;
  std::map<Account, Read> lines_;
};

}  // namespace pledger::pool
