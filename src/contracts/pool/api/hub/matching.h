// Applies a bank's file: debits confirm orders, credits become paybacks, and statuses reject
// orders. What it has seen before changes nothing, so a file may be sent any number of times, and
// again after a failure midway.
#pragma once

#include "contracts/pool/api/hub/credits.h"
#include "contracts/pool/api/hub/order_news.h"
#include "contracts/pool/api/hub/recognition.h"

namespace pledger::hub {

class Matching {
 public:
  // Each of the file's movements and statuses is counted in one of these.
  struct Counts {
    size_t repeated = 0;
    size_t confirmed = 0;
    size_t booked = 0;
    size_t rejected = 0;
    size_t noted = 0;
    size_t waiting = 0;
  };

  Matching(Hub& hub, Call::Ptr call, iso20022::BankFile file)
      : hub_(hub),
        call_(std::move(call)),
        file_(std::move(file)),
        credits_(hub),
        news_(hub),
        recognition_(hub, file_.movements) {}

  // Does a slice of the work, and gives whether any is left.
  Result<bool> advance();

  const iso20022::BankFile& file() const { return file_; }
  const Counts& counts() const { return counts_; }

 private:
  // Paybacks are entered only once all is matched, since planning their transactions would take
  // most of the loop from then on. Each credit is saved with its own.
  struct Planned {
    BankEntry entry;
    std::vector<wallet::Request> paybacks;
    size_t turn = 0;  // It is later than that of each earlier credit for any of its loans.
  };

  Result<> enter(Planned planned);
  Result<> take(const iso20022::Movement& movement);
  Result<> take(const iso20022::Status& status);
  Result<Verdict> match(BankEntry& entry, const Verdict& doubt);
  Result<Verdict> match_credit(BankEntry& entry);

  Hub& hub_;
  const Call::Ptr call_;
  const iso20022::BankFile file_;
  Credits credits_;
  OrderNews news_;
  Recognition recognition_;
  size_t next_ = 0;
  size_t rows_read_ = 0;  // In this slice. One item may name a whole file's orders.
  Counts counts_;
  std::deque<Planned> planned_;
  std::map<pool::Place, size_t> last_turns_;  // By the loan.
  bool is_entering_ = false;
};

}  // namespace pledger::hub
