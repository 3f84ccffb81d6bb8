#include "disclosure/receipt.h"

#include "consortium/times.h"
#include "disclosure/entries.h"

namespace pledger::disclosure {
namespace {

using namespace consortium;

constexpr const char* kKind = "receipt";

struct Located {
  wallet::SharedSeal seal;
  pool::Rows rows;
};

Result<Located> locate(LedgerReader& reader, const notes::ViewingKey& key,
                       ledger::Position position) {
  Located found;
  std::optional<ledger::DetailRow> own_detail;
  PLEDGER_TRY(reader.read(
      key, [&](const wallet::SharedSeal& seal, std::span<const wallet::Finding> findings) {
        if (position < seal->tree.first() || position >= seal->header.end) return;
        found.seal = seal;
        for (const wallet::Finding& finding : findings) {
          if (finding.position == position && finding.detail) own_detail = *finding.detail;
        }
      }));
  if (!found.seal) return fail("false_receipt", "the ledger has no record at this position");
  const size_t row = position - found.seal->tree.first();
  found.rows.scan = found.seal->rows.at(row);
  // Only a stranger asks for that one file, which would show which seal is the member's.
  if (own_detail) return Located{found.seal, {found.rows.scan, *own_detail}};
  return reader.details_of(*found.seal).map([&](const ledger::Detail& detail) {
    return Located{found.seal, {found.rows.scan, detail.rows.at(row)}};
  });
}

Json document_of(const wallet::SealView& seal, ledger::Position position, const pool::Claim& claim,
                 const ledger::Proof& proof) {
  const notes::Registry& registry = seal.pool->registry();
  Json fields = decision_json(claim.decision, registry);
  fields.update({{"ledger", to_hex(seal.pool->scope().ledger)},
                 {"member", registry.members().at(claim.member).name},
                 {"position", position},
                 {"time", format_time(seal.header.unix_time_ms)},
                 {"proof", to_hex(proof)}});
  return new_document(kKind, fields);
}

}  // namespace

Result<Json> make_receipt(LedgerReader& reader, const proof::Prover& prover,
                          const notes::ViewingKey& key, ledger::Position position,
                          const pool::Decision& decision) {
  const Result<Located> found = locate(reader, key, position);
  PLEDGER_TRY(found);
  const pool::State& pool = *found->seal->pool;
  const notes::Member* member = pool.registry().find(address_of(key));
  if (member == nullptr) return fail("not_a_member", "a receipt is of a member's request");
  const pool::Claim claim{member->id, decision};
  return prove_receipt(prover, pool, key, found->rows, claim).map([&](const ledger::Proof& proof) {
    return document_of(*found->seal, position, claim, proof);
  });
}

Result<> check_receipt(LedgerReader& reader, const proof::Verifier& verifier,
                       const Json& document) {
  const auto position =
      read_document(document, kKind, [&] { return number_in(document, "position"); });
  PLEDGER_TRY(position);
  const notes::ViewingKey nobody = notes::viewing_key(notes::spending_key(notes::random_seed()));
  const Result<Located> found = locate(reader, nobody, *position);
  PLEDGER_TRY(found);

  const pool::State& pool = *found->seal->pool;
  const auto holds = read_object([&] {
    const pool::Claim claim{member_in(document, "member", pool.registry()),
                            decision_in(document, pool.registry())};
    const auto proof = hex_in<ledger::Proof>(document, "proof");
    // The comparison covers what the proof does not: the ledger, the time, and anything added.
    return verify_receipt(verifier, pool, found->rows, claim, proof) &&
           document == document_of(*found->seal, *position, claim, proof);
  });
  PLEDGER_TRY(holds);
  if (!*holds) return fail("false_receipt", "the ledger does not hold what this receipt says");
  return {};
}

}  // namespace pledger::disclosure
