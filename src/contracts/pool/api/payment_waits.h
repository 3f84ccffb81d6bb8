// A payment that waits for its draw also waits for that draw's approver, which is no slowness of
// the wallet's.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

class PaymentWaits {
 public:
  explicit PaymentWaits(const Context& context) : context_(context) {}

  // As Plugin::waits_since.
  Instant since(const wallet::RequestRecord& record) const;
  void on_hold_ended(const RequestState& state);
  void on_final(const RequestState& state);

 private:
  const Context& context_;
  std::map<std::string, Instant> draws_decided_;  // By the reference of an open payment.
};

}  // namespace pledger::service
