// What a party may choose to show a lender or an auditor, and how they check it.
#include "contracts/list.h"
#include "contracts/pool/wallet/codes.h"
#include "disclosure/full_statement.h"
#include "disclosure/receipt.h"
#include "proof/mock.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using disclosure::Json;
using disclosure::LedgerReader;

notes::ViewingKey own_key(const Context& context) {
  return notes::viewing_key(notes::spending_key(context.setup.seed));
}

// Answers with `work(reader)`.
template <class Work>
Result<> read_ledger(Context& context, const Call::Ptr& call, Work work) {
  if (!context.setup.endpoints)
    return fail("ledger_unreachable", "this wallet has no way to read the ledger again");
  const disclosure::Source source{context.setup.validators, context.setup.endpoints};
  return context.errand.run(call, [source, work = std::move(work)](std::stop_token stop) mutable {
    LedgerReader reader(source, std::move(stop));
    return work(reader);
  });
}

Result<> give_viewing_key(Context& context, const Call::Ptr& call) {
  call->reply({{"viewing_key", notes::export_viewing_key(own_key(context))}});
  return {};
}

net::HttpReply statement_reply(disclosure::FullStatement&& made) {
  net::HttpReply reply = net::make_reply(
      200, "application/json",
      R"({"later_entries":)" + std::to_string(made.later_entries) + R"(,"statement":)");
  for (std::string& part : std::move(made).into_text()) {
    reply.body.push_back(net::share(std::exchange(part, {})));
  }
  reply.body.push_back(net::share("}\n"));
  return reply;
}

Result<> make_statement(Context& context, const Call::Ptr& call) {
  Input input = body_of(*call);
  const std::optional<std::string> text = input.optional_text("viewing_key");
  const std::optional<uint64_t> seal = input.number("seal", 1, INT64_MAX);
  PLEDGER_TRY(input.check());
  const Result<notes::ViewingKey> key = text ? notes::import_viewing_key(*text) : own_key(context);
  PLEDGER_TRY(key);
  return read_ledger(context, call, [key, seal](LedgerReader& reader) {
    return disclosure::make_statement(reader, *key, seal).map(statement_reply);
  });
}

Result<> make_receipt(Context& context, const Call::Ptr& call) {
  Input input = body_of(*call);
  const auto found = read_key(context, input).and_then([&](const RequestKey& key) {
    return context.wallet.find(key.first, key.second);
  });
  PLEDGER_TRY(found);
  if (*found && !pool::is_pools((*found)->request.operation)) {
    return fail("bad_operation", "only the pool's requests have receipts");
  }
  if (!*found || !(*found)->outcome)
    return fail("not_found", "no such request has been committed or refused");
  return read_ledger(
      context, call, [key = own_key(context), state = **found](LedgerReader& reader) {
        return disclosure::locate(reader, key, state.position)
            .and_then([&](const disclosure::Located& located) {
              return disclosure::make_receipt(
                  located, proof::MockProver(), key,
                  pool::from_wallet(wallet::Decision{state.request, *state.outcome}));
            })
            .map([](const Json& receipt) { return json_reply({{"receipt", receipt}}); });
      });
}

Result<> check_receipt(Context& context, const Call::Ptr& call) {
  return read_ledger(context, call, [receipt = json_in(*call)](LedgerReader& reader) {
    return disclosure::check_receipt(locate_as_stranger(reader), proof::MockVerifier(), receipt)
        .map([&] { return json_reply({{"receipt", receipt}}); });
  });
}

class Disclosure final : public Plugin {
 public:
  Routes routes() const override {
    return {{"POST", "/v1/disclosure/viewing-key", Role::administer, give_viewing_key},
            {"POST", "/v1/disclosure/statements", Role::view, make_statement},
            {"POST", "/v1/disclosure/receipts", Role::view, make_receipt},
            {"POST", "/v1/disclosure/receipt-checks", Role::view, check_receipt}};
  }
};

}  // namespace
}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::disclosure::make_plugin() {
  return std::make_unique<service::Disclosure>();
}
