#include "disclosure/receipt.h"

#include "disclosure/entries.h"
#include "document/times.h"

namespace pledger::disclosure {
namespace {

using namespace document;

constexpr const char* kKind = "receipt";

Json document_of(const Located& found, const pool::Claim& claim, const ledger::Proof& proof) {
  const notes::Registry& registry = found.pool->registry();
  Json fields = decision_json(claim.decision, registry);
  fields.update({{"ledger", to_hex(found.pool->scope().ledger)},
                 {"member", registry.members().at(claim.member).name},
                 {"position", found.position},
                 {"time", format_time(found.unix_time_ms)},
                 {"proof", to_hex(proof)}});
  return new_document(kKind, fields);
}

}  // namespace

Result<Json> make_receipt(const Located& found, const proof::Prover& prover,
                          const notes::ViewingKey& key, const pool::Decision& decision) {
  const notes::Member* member = found.pool->registry().find(address_of(key));
  if (member == nullptr) return fail("not_a_member", "a receipt is of a member's request");
  const pool::Claim claim{member->id, decision};
  return prove_receipt(prover, *found.pool, key, found.rows, claim)
      .map([&](const ledger::Proof& proof) { return document_of(found, claim, proof); });
}

Result<> check_receipt(const Locate& locate, const proof::Verifier& verifier,
                       const Json& document) {
  const Result<Located> found = read_document(document, kKind, [](Reader& in) {
                                  return in.integer("position");
                                }).and_then(locate);
  PLEDGER_TRY(found);
  const pool::State& pool = *found->pool;
  const auto stated = read_object(document, [&](Reader& in) {
    return std::pair{
        pool::Claim{member_in(in, "member", pool.registry()), decision_in(in, pool.registry())},
        in.hex<ledger::Proof>("proof")};
  });
  PLEDGER_TRY(stated);
  const auto& [claim, proof] = *stated;
  // The comparison covers what the proof does not: the ledger, the time, and anything added.
  if (verify_receipt(verifier, pool, found->rows, claim, proof) &&
      document == document_of(*found, claim, proof))
    return {};
  return fail("false_receipt", "the ledger does not hold what this receipt says");
}

}  // namespace pledger::disclosure
