// A CSV file of payments, paybacks and set-offs, as they stood at one moment.
#pragma once

#include "contracts/pool/api/payment_views.h"

namespace pledger::service {

Result<> reply_with_payments_file(Context& context, const Call::Ptr& call, PaymentQuery query);

}  // namespace pledger::service
