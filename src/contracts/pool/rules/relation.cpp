#include "contracts/pool/rules/relation.h"

#include "contracts/pool/rules/memo.h"
#include "crypto/hash.h"

namespace pledger::pool {
namespace {

using notes::require;

// What the committed requests of a plan move.
struct Totals {
  Amount drawn_change;
  Balances sent;
  Amount granted;
};

Totals totals_of(const Plan& plan) {
  Totals totals;
  for (const auto& [request, outcome] : plan.decisions) {
    if (outcome != Outcome::committed) continue;
    totals.drawn_change += change_for_sender(request.operation, request.amount).drawn;
    totals.sent += change_for_receiver(request.operation, request.amount);
    if (request.operation == Operation::grant) totals.granted += request.amount;
  }
  return totals;
}

notes::Frame frame_of(const RequestWitness& witness, const Totals& totals) {
  const Plan& plan = witness.plan;
  notes::Frame frame{witness.key, witness.sender, witness.salt, plan.inputs};
  for (const Decision& decision : plan.decisions) {
    frame.markers.push_back(marker_label(decision.request));
  }
  for (const Output& output : plan.outputs) frame.kept.push_back(content_of(output));
  if (witness.counterparty && totals.sent != Balances{}) {
    frame.parcel = {*witness.counterparty, content_of({totals.sent, plan.counterparty_pieces}),
                    encode(PeerMemo{totals.granted})};
  }
  frame.memo = encode_memo({.decisions = plan.decisions});
  return frame;
}

// Nobody can prove that it lacks an amount, so the other refusals are the sender's own word.
Result<> check_outcome(const RequestWitness& witness, const Decision& decision) {
  const std::optional<Outcome> barred =
      bar(witness.state->terms().frozen, witness.sender.member, decision.request.operation);
  switch (decision.outcome) {
    case Outcome::committed:
      return require(!barred, "no draw or grant in a frozen pool, or by a suspended member");
    case Outcome::frozen:
      return require(barred && witness.state->terms().frozen, "a refusal's reason is true");
    case Outcome::suspended:
      return require(barred == Outcome::suspended, "a refusal's reason is true");
    default:
      return require(decision.outcome <= last_value(Outcome{}), "a refusal has a known reason");
  }
}

Result<> check_decisions(const RequestWitness& witness) {
  const auto& counterparty = witness.counterparty;
  PLEDGER_TRY(require(witness.plan.decisions.size() <= kMaxRequestsPerTx,
                      "a transaction has at most 5 requests"));
  PLEDGER_TRY(require(!counterparty || root_of(*counterparty) == root_of(witness.sender),
                      "the counterparty is in the sender's registry"));
  for (const Decision& decision : witness.plan.decisions) {
    PLEDGER_TRY(check_request(witness.sender.member, counterparty ? &counterparty->member : nullptr,
                              decision.request));
    PLEDGER_TRY(check_outcome(witness, decision));
  }
  return {};
}

// Requests run in turn, so that a draw and a repayment cannot cover each other out of nothing.
Result<> check_conservation(const Plan& plan) {
  Balances held;
  for (const notes::Input& input : plan.inputs) held += balances_of(input.held.note, input.index);
  for (const auto& [request, outcome] : plan.decisions) {
    if (outcome != Outcome::committed) continue;
    PLEDGER_TRY(require(!shortfall(held, request.operation, request.amount),
                        "the inputs cover each request in its turn"));
    held += change_for_sender(request.operation, request.amount);
  }
  for (const Output& output : plan.outputs) held -= output.balances;
  return require(held == Balances{}, "the new notes hold exactly what is left");
}

}  // namespace

Result<> RequestWitness::satisfies(const ledger::LedgerId& ledger,
                                   const ledger::Statement& statement) const {
  // Each step bounds the amounts that the next one adds up.
  PLEDGER_TRY(check_decisions(*this));
  const Totals totals = totals_of(plan);
  const notes::Frame frame = frame_of(*this, totals);
  PLEDGER_TRY(notes::check_frame({ledger, contract()}, frame,
                                 transcript_of(*state, frame, totals.drawn_change), statement));
  return check_conservation(plan);
}

Result<notes::Framed> RequestWitness::assemble() const {
  const Totals totals = totals_of(plan);
  const notes::Frame frame = frame_of(*this, totals);
  return notes::assemble(state->scope(), frame, plan.anchor,
                         transcript_of(*state, frame, totals.drawn_change));
}

ledger::Transcript transcript_of(const State& state, const notes::Frame& frame,
                                 Amount drawn_change) {
  const crypto::Scalar randomness = crypto::Scalar::reduce(
      crypto::hash<crypto::ScalarBytes>("outstanding randomness", frame.key.reveal(), frame.salt));
  return {ledger::Equals{kTermsField, encode(state.terms())},
          ledger::Contains{notes::kRegistriesField, encode(root_of(frame.sender))},
          ledger::AddToSum{kOutstandingField, state.encrypt(drawn_change, randomness)}};
}

}  // namespace pledger::pool
