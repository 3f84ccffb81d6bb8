// Applies a bank's file: debits confirm orders, credits become paybacks, and statuses reject
// orders. What it has seen before changes nothing, so a file may be sent any number of times, and
// again after a failure midway.
//
// A credit is judged only once the whole file is known, since a later line may repeat it or take it
// back. Credits are then booked by their value dates, so the order of the lines changes no
// interest.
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
    size_t awaiting_approval = 0;  // These are among `booked` too.
  };

  Matching(Hub& hub, Call::Ptr call, iso20022::BankFile file)
      : hub_(hub),
        call_(std::move(call)),
        file_(std::move(file)),
        news_(hub),
        traces_(hub),
        recognition_(hub, traces_) {}

  // Does a slice of the work, and gives whether any is left.
  Result<bool> advance();

  const iso20022::BankFile& file() const { return file_; }
  const Counts& counts() const { return counts_; }

 private:
  // Paybacks are entered only once all is matched, since planning their transactions would take
  // most of the loop from then on. Each credit is saved with its own.
  enum class Phase : uint8_t { tracing, listing, taking, judging, entering };

  struct Credit {
    BankEntry entry;
    const iso20022::ListedMovement* movement = nullptr;
    Traces::ListId list = 0;
    Verdict doubt;
    bool is_news = false;
    std::vector<wallet::Request> paybacks{};
    size_t turn = 0;  // It is later than that of each earlier credit for any of its loans.
  };

  // Each does a slice of its phase.
  void list_some();
  Result<> take_some();
  Result<> judge_some();
  Result<bool> enter_some();

  Result<> take(const iso20022::ListedMovement& movement);
  Result<> take(const iso20022::Status& status);
  Result<Verdict> match(BankEntry& entry, const iso20022::ListedMovement& movement);
  Result<> judge(Credit& credit);
  Result<> save(Credit& credit);

  Hub& hub_;
  const Call::Ptr call_;
  const iso20022::BankFile file_;
  OrderNews news_;
  Traces traces_;
  Recognition recognition_;
  std::optional<Credits> credits_;  // From the first credit that is judged.
  Phase phase_ = Phase::tracing;
  size_t next_ = 0;  // In this phase.
  Counts counts_;
  std::map<std::string, Credit> unsaved_;  // By the entry.
  std::vector<Credit*> in_turn_;
  std::map<pool::Place, size_t> last_turns_;  // By the loan.
};

}  // namespace pledger::hub
