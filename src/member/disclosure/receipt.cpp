#include "disclosure/receipt.h"

#include "contracts/pool/rules/wire.h"
#include "disclosure/entries.h"
#include "document/times.h"

namespace pledger::disclosure {
namespace {

using namespace document;

constexpr const char* kReceiptKind = "receipt";
// A lender may read the file without checking it, so a payment's receipt carries its own caveat.
// That makes it a format of its own, of which the caveat's words are a part.
constexpr const char* kPaymentKind = "payment-receipt";
// The same with the payment's id, which is what the wallet writes.
constexpr const char* kPaymentWithIdKind = "payment-receipt-with-id";
constexpr std::string_view kPaymentCaveat =
    "This does not prove that the payment was accepted, or that any money was wired: a bank may "
    "leave a payment undecided, or return it.";

bool is_payment_to_a_bank(const pool::Decision& decision, const notes::Registry& registry) {
  const pool::LedgerRequest& request = decision.request;
  return request.operation == pool::Operation::pay &&
         decision.outcome == pool::Outcome::committed && request.to &&
         registry.members().at(*request.to).role == notes::Role::bank;
}

Json document_of(const Located& found, const pool::Claim& claim, const ledger::Proof& proof,
                 bool has_caveat) {
  const notes::Registry& registry = found.pool->registry();
  Json fields = decision_json(claim.decision, registry);
  fields.update({{"ledger", to_hex(found.pool->scope().ledger)},
                 {"member", registry.members().at(claim.member).name},
                 {"position", found.position},
                 {"time", format_time(found.unix_time_ms)},
                 {"proof", to_hex(proof)}});
  if (!has_caveat || !is_payment_to_a_bank(claim.decision, registry))
    return new_document(kReceiptKind, fields);
  fields["does_not_prove"] = kPaymentCaveat;
  if (claim.indices.empty()) return new_document(kPaymentKind, fields);
  add_payment_id(fields, found.position, claim.indices.front());
  return new_document(kPaymentWithIdKind, fields);
}

// Empty, unless the decision is a payment to a bank.
pool::Indices index_of_payment(const Located& found, const notes::ViewingKey& key,
                               const pool::Claim& claim) {
  const auto effects = read_own(*found.pool, key, claim.member, found.rows.scan, found.rows.detail);
  if (!effects) return {};
  const pool::Indices all = payment_indices(found.pool->registry(), claim.member, *effects);
  for (size_t at = 0; at < effects->decisions.size(); ++at) {
    if (effects->decisions[at] == claim.decision && all[at]) return {all[at]};
  }
  return {};
}

// The ledger records a draw-and-pay's refusal only for its draw.
bool was_refused_with_its_draw(const Located& found, const notes::ViewingKey& key,
                               const pool::Claim& claim) {
  const auto& [request, outcome] = claim.decision;
  if (request.operation != pool::Operation::pay || outcome == pool::Outcome::committed)
    return false;
  const auto effects = read_own(*found.pool, key, claim.member, found.rows.scan, found.rows.detail);
  return effects && std::ranges::count(effects->decisions, claim.decision) == 0;
}

// The wallet's answer may also say how the request was entered.
pool::Decision as_in_its_box(const Located& found, const notes::ViewingKey& key,
                             notes::MemberId member, const pool::Decision& answer) {
  const auto effects = read_own(*found.pool, key, member, found.rows.scan, found.rows.detail);
  if (!effects) return answer;
  const auto written = std::ranges::find_if(effects->decisions, [&](const pool::Decision& one) {
    return one.outcome == answer.outcome && one.request.identity() == answer.request.identity() &&
           may_be_completed_as(one.request, answer.request);
  });
  return written != effects->decisions.end() ? *written : answer;
}

const char* kind_of_receipt(const Json& document) {
  for (const char* kind : {kPaymentWithIdKind, kPaymentKind}) {
    if (check_kind(document, kind)) return kind;
  }
  return kReceiptKind;
}

}  // namespace

Result<Json> make_receipt(const Located& found, const proof::Prover& prover,
                          const notes::ViewingKey& key, const pool::Decision& decision) {
  const notes::Member* member = found.pool->registry().find(address_of(key));
  if (member == nullptr) return fail("not_a_member", "a receipt is of a member's request");
  pool::Claim claim{member->id, as_in_its_box(found, key, member->id, decision)};
  if (was_refused_with_its_draw(found, key, claim)) {
    return fail("not_found", "this payment was refused with its draw: ask for the draw's receipt");
  }
  claim.indices = index_of_payment(found, key, claim);
  return prove_receipt(prover, *found.pool, key, found.rows, claim)
      .map([&](const ledger::Proof& proof) {
        return document_of(found, claim, proof, /*has_caveat=*/true);
      });
}

std::string_view what_is_not_proved(const Json& receipt) {
  if (receipt.at("outcome") != "committed") {
    return "This does not prove that the request failed for good: it may have been tried again.";
  }
  const Json& operation = receipt.at("operation");
  if (operation == "pay") return kPaymentCaveat;
  if (operation == "accept") return "This does not prove that the bank wired the money.";
  if (operation == "release") return "This does not prove that the bank kept what was released.";
  return "This does not prove that any money was wired, or that a later request did not reverse "
         "this one.";
}

Result<> check_receipt(const Locate& locate, const proof::Verifier& verifier,
                       const Json& document) {
  // The receipts that earlier releases made for payments have no id or no caveat, and stay good.
  const bool has_caveat = !check_kind(document, kReceiptKind).has_value();
  pool::Indices indices;
  if (check_kind(document, kPaymentWithIdKind)) indices.push_back(index_in(document));
  const Result<Located> found = read_document(document, kind_of_receipt(document), [](Reader& in) {
                                  return in.integer("position");
                                }).and_then([&](ledger::Position position) {
    return locate({&position, 1}).map([](const auto& all) { return all.front(); });
  });
  PLEDGER_TRY(found);
  const pool::State& pool = *found->pool;
  Json respelt = document;
  respell_old_details(respelt);
  const auto stated = read_object(respelt, [&](Reader& in) {
    return std::pair{pool::Claim{member_in(in, "member", pool.registry()),
                                 decision_in(in, pool.registry()), indices},
                     in.hex<ledger::Proof>("proof")};
  });
  PLEDGER_TRY(stated);
  const auto& [claim, proof] = *stated;
  // The comparison covers what the proof does not: the ledger, the time, and anything added.
  if (verify_receipt(verifier, pool, found->rows, claim, proof) &&
      respelt == document_of(*found, claim, proof, has_caveat))
    return {};
  return fail("false_receipt", "the ledger does not hold what this receipt says");
}

}  // namespace pledger::disclosure
