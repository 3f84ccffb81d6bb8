#include "ledger/record.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "base/sorted_set.h"

namespace pledger::ledger {
namespace {

Result<> add_addends(const Transcript& transcript, Prepared& prepared) {
  for (const Query& query : transcript) {
    const auto* sum = std::get_if<AddToSum>(&query);
    if (sum == nullptr) continue;
    const auto addend = crypto::Ciphertext::decode(sum->addend);
    if (!addend) return fail("invalid", "the transcript holds an invalid curve point");
    prepared.addends.push_back(*addend);
  }
  return {};
}

Result<> add_step(const Script& script, Prepared& prepared) {
  return add_addends(script.transcript, prepared);
}

Result<> add_effects(const Statement& statement, Prepared& prepared) {
  if (encoded_size(statement.transcript) > max_transcript_bytes(statement.format)) {
    return fail("invalid", "the transcript is longer than 1,024 bytes");
  }
  if (statement.format != format_of(prepared.record)) {
    return fail("invalid", "a transaction is not in the format of its act");
  }
  if (statement.keys.size() != shape_of(statement.format).request_keys ||
      !is_sorted_set(statement.keys)) {
    return fail("invalid", "the request keys are too few, out of order or repeated");
  }
  prepared.transactions.push_back(effects_of(statement));
  return {};
}

Result<> add_step(const Transaction& transaction, Prepared& prepared) {
  PLEDGER_TRY(add_effects(transaction.statement, prepared));
  return add_addends(transaction.statement.transcript, prepared);
}

template <class T>
bool has_repeat(std::vector<T> values) {
  std::ranges::sort(values);
  return std::ranges::adjacent_find(values) != values.end();
}

bool repeats_a_key(const Motion& motion) {
  std::vector<std::pair<ContractId, RequestKey>> all;
  for (const Transaction* one : transactions_of(motion)) {
    for (const RequestKey& key : one->statement.keys)
      all.emplace_back(one->statement.contract, key);
  }
  return has_repeat(std::move(all));
}

Result<> add_act(const Act& act, Prepared& prepared) {
  for (const Step& step : act.motion.steps) {
    PLEDGER_TRY(std::visit([&](const auto& one) { return add_step(one, prepared); }, step));
  }
  if (repeats_a_key(act.motion)) return fail("invalid", "two transactions share a request key");
  for (const auto& [governor, signature] : act.endorsements) {
    if (std::ranges::count(prepared.signers, governor) == 0 &&
        crypto::is_signed_by(governor, prepared.id, signature)) {
      prepared.signers.push_back(governor);
    }
  }
  return {};
}

Result<Prepared> if_nullifiers_differ(Prepared prepared) {
  std::vector<Nullifier> all;
  for (const auto& one : prepared.transactions) {
    all.insert(all.end(), one.spends.begin(), one.spends.end());
  }
  if (has_repeat(std::move(all))) return fail("invalid", "a nullifier is repeated");
  return prepared;
}

}  // namespace

Format format_of(const Record& record) {
  return std::visit(Overloaded{[](const Transaction& one) { return one.statement.format; },
                               [](const Act& act) { return act.motion.format; }},
                    record);
}

std::vector<const Transaction*> transactions_of(const Record& record) {
  if (const auto* transaction = std::get_if<Transaction>(&record)) return {transaction};
  return transactions_of(std::get<Act>(record).motion);
}

std::vector<const Transaction*> transactions_of(const Motion& motion) {
  std::vector<const Transaction*> all;
  for (const Step& step : motion.steps) {
    if (const auto* transaction = std::get_if<Transaction>(&step)) all.push_back(transaction);
  }
  return all;
}

Prepared::Effects effects_of(const Statement& statement) {
  const StatementHashes hashes = hashes_of(statement);
  Prepared::Effects effects{.id = hashes.id, .leaf = hashes.leaf, .detail = hashes.detail};
  std::ranges::transform(statement.nullifiers, effects.spends.begin(),
                         [&](const Nullifier& one) { return scoped(statement.contract, one); });
  return effects;
}

Result<Prepared> prepare(const LedgerId& ledger, Record record, size_t max_act_bytes) {
  Prepared prepared{.record = std::move(record)};
  if (const auto* act = std::get_if<Act>(&prepared.record)) {
    if (encoded_size(*act) > max_act_bytes) return fail("invalid", "the act is over 512 KiB");
    prepared.id = id_of(ledger, act->motion);
    PLEDGER_TRY(add_act(*act, prepared));
  } else {
    PLEDGER_TRY(add_step(std::get<Transaction>(prepared.record), prepared));
    prepared.id = prepared.transactions.front().id;
  }
  return if_nullifiers_differ(std::move(prepared));
}

Result<Prepared> prepare_with_zero_addends(Transaction transaction) {
  Prepared prepared{.record = std::move(transaction)};
  const Statement& statement = std::get<Transaction>(prepared.record).statement;
  PLEDGER_TRY(add_effects(statement, prepared));
  prepared.id = prepared.transactions.front().id;
  prepared.addends.resize(std::ranges::count_if(statement.transcript, [](const Query& query) {
    return std::holds_alternative<AddToSum>(query);
  }));
  return if_nullifiers_differ(std::move(prepared));
}

}  // namespace pledger::ledger
