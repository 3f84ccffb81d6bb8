// The paybacks that no entry of this store stands for. A clerk has typed them in, or another store
// has booked them. A credit waits for a clerk if its borrower has one from within a week that has
// about its sum, or one of its ids for a reference.
#pragma once

#include "contracts/pool/api/hub/traces.h"
#include "contracts/pool/wallet/postings.h"

namespace pledger::hub {

// For one file. Make it once the file's entries have been recognised.
class OtherPaybacks {
 public:
  explicit OtherPaybacks(Hub& hub) : hub_(hub) {}

  // Takes those that are in no seal yet. Call it first.
  Result<> read_open();
  // Reads a slice of the borrower's line, unless it has all that a credit of that day may repeat.
  // It gives whether it has read anything.
  Result<bool> read_more(notes::MemberId borrower, pool::Date day);

  // `sum` is the credit's, or its share for one loan.
  Verdict doubt_about(const iso20022::ListedMovement& credit, notes::MemberId borrower,
                      pool::Date day, notes::Amount sum) const;

 private:
  struct Payback {
    std::string ref;
    pool::Date day;
    notes::Amount sum;
  };
  struct Line {
    std::optional<wallet::KeyRange> unread;
    std::optional<pool::Date> read_back_to;
    std::set<pool::Place> reversed;
    std::map<std::string, Payback> by_ref;
    std::multimap<notes::Amount, Payback> by_sum;
    // A wire may have been booked in parts. These are by the entry, or else by the day.
    std::map<std::pair<std::string, pool::Date>, Payback> wholes;
  };

  Result<> add(Line& line, Payback payback);

  Hub& hub_;
  std::map<notes::MemberId, Line> lines_;
};

}  // namespace pledger::hub
