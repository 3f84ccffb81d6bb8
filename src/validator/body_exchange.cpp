#include "validator/body_exchange.h"

namespace pledger::validator {
namespace {

// Past these, bodies are dropped, and fetched again if an entry names them.
constexpr size_t kMaxLooseBytes = 128 << 20;
constexpr size_t kMaxQueuedBytes = 16 << 20;

Result<Records> checked_records(const BodyRules& rules, const BodyCopy& copy) {
  PLEDGER_TRY(rules.check(copy.id, *copy.body));
  return admitted_records(*copy.body);
}

}  // namespace

void BodyExchange::receive(ValidatorId from, BodyCopy copy) {
  if (store_.holds(copy.id) || store_.loose_bytes() + checking_bytes_ > kMaxLooseBytes) return;
  if (!checking_.insert(copy.id).second) return;
  checking_bytes_ += copy.body->batch.size();
  if (context_.rules.everyone_verifies() && from != context_.self()) {
    verify_and_unpack(from, copy, context_.now());
  } else {
    unpack(from, copy, context_.now());
  }
}

void BodyExchange::serve(ValidatorId from, const BodiesWanted& wanted) const {
  for (const BodyId& id : wanted.ids) {
    if (context_.transport.queued_bytes(from) > kMaxQueuedBytes) return;
    if (SharedBody body = store_.find(id)) context_.send(from, BodyCopy{id, std::move(body)});
  }
}

void BodyExchange::fetch(ValidatorId holder, std::vector<BodyId> ids) {
  std::erase_if(ids, [&](const BodyId& id) { return store_.holds(id) || checking_.contains(id); });
  if (ids.empty()) return;
  ids.resize(std::min(ids.size(), kMaxIdsInMessage));
  context_.metrics.bodies_fetched.Increment(ids.size());
  context_.send(holder, BodiesWanted{std::move(ids)});
}

void BodyExchange::unpack(ValidatorId from, const BodyCopy& copy, Instant arrived) {
  offload(
      context_.threads.helpers, context_.threads.loop,
      [&rules = context_.rules, copy] {
        return checked_records(rules, copy).map([&](Records&& records) {
          return rules.prepare(std::move(records));
        });
      },
      lifetime_.guard([this, from, copy, arrived](Result<PreparedRecords> records) {
        finish(from, copy, arrived, std::move(records));
      }));
}

// A bad proof that its signer let through is left out, as on every other validator.
void BodyExchange::verify_and_unpack(ValidatorId from, const BodyCopy& copy, Instant arrived) {
  auto verified = lifetime_.guard([this, from, copy, arrived](Records records, const Places& bad) {
    finish(from, copy, arrived, context_.rules.prepare(without(std::move(records), bad)));
  });
  offload(
      context_.threads.helpers, context_.threads.loop,
      [&rules = context_.rules, copy] { return checked_records(rules, copy); },
      lifetime_.guard([this, from, copy, arrived, verified](Result<Records> records) {
        if (!records) return finish(from, copy, arrived, fail(records.error()));
        checks_.verify(std::move(*records), verified);
      }));
}

void BodyExchange::finish(ValidatorId from, const BodyCopy& copy, Instant arrived,
                          Result<PreparedRecords> records) {
  checking_.erase(copy.id);
  checking_bytes_ -= copy.body->batch.size();
  if (!records) return context_.refuse(from, records.error());
  store_.add(copy, std::move(*records), context_.now());
  context_.metrics.observe(Stage::unpack, context_.now() - arrived);
  on_held_(copy.id);
}

PreparedRecords prepare_again(const Context& context, const Body& body) {
  Records records = admitted_records(body).value();
  if (context.rules.everyone_verifies()) {
    std::erase_if(records, [&](const ledger::Record& record) {
      return !context.verifier.verify_all(context.rules.ledger(), record);
    });
  }
  return context.rules.prepare(std::move(records));
}

}  // namespace pledger::validator
