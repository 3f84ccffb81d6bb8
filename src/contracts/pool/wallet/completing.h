// The one place where a wire is split: in its turn, after all that goes to the ledger before it.
//
// Any other payback may have to pass over a loan there.
//
// The judge first has a payback in a provisional form. When the planner has chosen a job, its
// paybacks are worked out from the sealed loans and the jobs in flight. If one comes out otherwise,
// the judge gets that form, and the planner chooses again. They are worked out once more before the
// job is sent. From then on its keys keep other copies from booking first. In format 4 the wallet's
// own later paybacks may commit first, which changes nothing, since each states its shares. But
// they leave in their turn, or a job that is dropped would be split again after those that counted
// on it. No loan that its own lane accepts later leaves before a payback has its receipt.
#pragma once

#include "contracts/pool/wallet/booking_windows.h"
#include "contracts/pool/wallet/loans/lending.h"
#include "contracts/pool/wallet/open_requests.h"

namespace pledger::pool {

class Completing final : public plan::Completer {
 public:
  Completing(judging::Judge& judge, const OpenRequests& open, const Lending& lending,
             const BookingWindows& windows)
      : judge_(judge), open_(open), lending_(lending), windows_(windows) {}

  bool amend(const plan::Job& job, const plan::Jobs& in_flight) override;
  wallet::Review review(const plan::Job& job, const plan::Jobs& in_flight) override;

  // What the ledger is to get for a request that is in a job. For a draw-and-pay, that is its draw.
  LedgerRequest request_of(const plan::Job& job, const plan::Job::Item& item) const;

 private:
  using Items = std::vector<plan::Job::Item>;
  struct Amendment {
    wallet::Rank rank;
    LedgerRequest request;
    judging::PayKind kind{};
  };

  const judging::Want& want_of(const plan::Job::Item& item) const {
    return judge_.entry_of(item.rank).want;
  }
  // What the jobs that go before this one have for its line, in their order.
  Items ahead_of(const plan::Job& job, const plan::Jobs& in_flight) const;
  std::vector<Amendment> work_out(const plan::Job& job, const Items& ahead);
  std::vector<Amendment> rehearse(const plan::Job& job, const Items& ahead) const;
  bool awaits_a_loan(const plan::Job& job) const;
  bool pays_back(const plan::Job& job) const;
  bool awaits_earlier_paybacks(const plan::Job& job, const plan::Jobs& in_flight) const;

  judging::Judge& judge_;
  const OpenRequests& open_;
  const Lending& lending_;
  const BookingWindows& windows_;
  absl::flat_hash_map<MemberId, plan::JobId> last_sent_;  // With paybacks, on each line.
  // A rehearsal takes as long as its corrections, so one is made only just before a job is sent.
  // On these lines it has dropped a job, whose successor must be rehearsed when it is chosen.
  absl::flat_hash_set<MemberId> to_rehearse_;
};

}  // namespace pledger::pool
