// A page of payments, which may be searched for.
#pragma once

#include "contracts/pool/api/payment_views.h"

namespace pledger::service {

// Call it from `once_saved`.
Result<> reply_with_payments(Context& context, const Call::Ptr& call, const PaymentQuery& query);

}  // namespace pledger::service
