#include "service/api/orders.h"

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/member_names.h"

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
  return MemberNames((*state)->registry()).find(*counterparty).map([&](notes::MemberId receiver) {
    request.to = receiver;
    return request;
  });
}

Result<> list_open(Context& context, Call& call,
                   const std::map<wallet::Ticket, wallet::SharedRecord>& requests, size_t most) {
  Input query = Input::of_query(call);
  const size_t limit = query.number("limit", 1, most).value_or(50);
  const std::string order = query.optional_text("order").value_or("oldest");
  PLEDGER_TRY(query.check());
  if (order != "oldest" && order != "newest")
    return fail("bad_request", "`order` is oldest or newest");
  PLEDGER_TRY(pool_state(context));
  nlohmann::json listed = nlohmann::json::array();
  const auto list_from = [&](auto entry) {
    for (; listed.size() < std::min(limit, requests.size()); ++entry) {
      listed.push_back(context.views().ticket(entry->second->state()));
    }
  };
  order == "oldest" ? list_from(requests.begin()) : list_from(requests.rbegin());
  call.reply({{"count", requests.size()}, {"requests", std::move(listed)}});
  return {};
}

Result<pool::State::Ptr> pool_state(const Context& context) {
  if (context.wallet.ready()) return pool::state_of(*context.wallet.follower().head());
  return fail("catching_up", "the wallet is catching up with the ledger: try again in a moment");
}

}  // namespace pledger::service
