// The value date of every entry on a line, for journals and statements. It is always the one that
// the entry's loans have, and a correction has that of its mistake. It never changes afterwards.
#pragma once

#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::service {

struct EntryDay {
  pool::Date day;
  // A payback with no value date may pay loans in several time zones, on a day each. These are the
  // parts of it that are on a later one. A reversal's are below zero.
  std::map<pool::Date, pool::Parts> later_parts{};
  bool undoes_an_opening = false;
};

// Used on any one thread at a time.
class EntryDays {
 public:
  // Give it every posting of a line in order, and then those of the next.
  void note(const pool::Posting& posting);
  // For the posting that was noted last.
  Result<EntryDay> of(const pool::Posting& posting, wallet::Storage& storage);

 private:
  struct Line {
    pool::Account account;
    std::optional<pool::Place> first_payout{};
    pool::UtcOffset offset{};  // Of that loan.
    bool has_other_offsets = false;
    // All that was ever booked on its loans, by step. Few lines need them.
    std::optional<std::multimap<pool::Place, pool::Instalment>> instalments{};
  };

  Result<EntryDay> of_payback(const pool::Posting& payback, wallet::Storage& storage);
  Result<> read_instalments(wallet::Storage& storage);

  Line line_;
};

}  // namespace pledger::service
