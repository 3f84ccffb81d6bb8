// A loan is cancelled only while its money cannot have left. That is checked just before each
// transaction is sent, which is a place that approvals, retries, files, restarts and replays all
// pass. A cancellation that fails the check is withdrawn.
//
// The ledger knows nothing of wires, so the service supplies the check. From the cancellation's
// entry until its outcome, the service gives out no wire for that payment.
#pragma once

#include "contracts/pool/wallet/open_requests.h"

namespace pledger::pool {

class CancellationGate final : public plan::Completer {
 public:
  // Fails with `conflict` if the payment may have been wired. Any other error means "not known".
  using Check = std::function<Result<>(const Place& payment)>;

  CancellationGate(wallet::Host& host, judging::Judge& judge, const OpenRequests& open,
                   plan::Completer& next)
      : host_(host), judge_(judge), open_(open), next_(next) {}

  void set_check(Check check) { check_ = std::move(check); }
  // For entry, so that a clerk hears at once what is known already. It passes all else.
  Result<> check(const wallet::Request& request) const;

  bool amend(const plan::Job& job, const plan::Jobs& in_flight) override {
    return next_.amend(job, in_flight);
  }
  wallet::Review review(const plan::Job& job, const plan::Jobs& in_flight) override;

 private:
  wallet::Host& host_;
  judging::Judge& judge_;
  const OpenRequests& open_;
  plan::Completer& next_;
  Check check_;
};

}  // namespace pledger::pool
