#include "service/api/orders.h"

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::service {

Result<RequestKey> read_key(Input& input) {
  const auto operation = pool::parse_operation(input.text("operation"));
  const auto ref = notes::normalise_ref(input.text("ref"));
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(operation);
  PLEDGER_TRY(ref);
  return RequestKey(to_wallet(*operation), *ref);
}

Result<wallet::Request> read_request(const Context& context, Input& input) {
  const auto amount = notes::parse_amount(input.text("amount"));
  const std::optional<std::string> counterparty = input.optional_text("counterparty");
  const auto key = read_key(input);
  PLEDGER_TRY(key);
  PLEDGER_TRY(amount);
  wallet::Request request{key->first, key->second, *amount};
  if (!counterparty) return request;
  const auto state = pool_state(context);
  PLEDGER_TRY(state);
  const notes::Member* member = (*state)->registry().find(*counterparty);
  if (member == nullptr) return fail("bad_counterparty", "no member has this name");
  request.to = member->id;
  return request;
}

Result<pool::State::Ptr> pool_state(const Context& context) {
  if (context.wallet.ready()) return pool::state_of(*context.wallet.follower().head());
  return fail("catching_up", "the wallet is catching up with the ledger: try again in a moment");
}

}  // namespace pledger::service
