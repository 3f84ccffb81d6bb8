#include "contracts/pool/rules/relation.h"

#include <algorithm>

#include "contracts/pool/rules/earlier/message3.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/place.h"
#include "crypto/hash.h"

namespace pledger::pool {
namespace {

using notes::require;

// What the committed requests of a plan move.
struct Totals {
  Amount drawn_change;
  Balances sent;
  bool has_addressed = false;
  bool has_release = false;
};

bool is_in_range(const Balances& balances) {
  return std::ranges::all_of(balances.values(), notes::in_range);
}

// No total of the whole pool exceeds the largest amount, so the bounds stop no honest sender.
Result<Totals> totals_of(const Plan& plan) {
  Totals totals;
  for (const Decision& decision : plan.decisions) {
    if (decision.outcome != Outcome::committed) continue;
    const LedgerRequest& request = decision.request;
    totals.drawn_change += change_for_sender(request.operation, request.amount).drawn;
    totals.sent += change_for_receiver(request.operation, request.amount);
    totals.has_addressed |= is_addressed(decision);
    totals.has_release |= request.operation == Operation::release;
    PLEDGER_TRY(require(is_in_range(totals.sent) &&
                            notes::in_range(std::max(totals.drawn_change, -totals.drawn_change)),
                        "the requests' sums are in range"));
  }
  return totals;
}

// Marks a note as holding room that this member released. No other note of the pool has a spare.
notes::Spare released_by(MemberId sender) {
  notes::Spare mark;
  std::ranges::copy(encode(sender), mark.bytes.begin());
  return mark;
}

notes::Frame frame_of(const RequestWitness& witness, const Totals& totals) {
  const Plan& plan = witness.plan;
  notes::Frame frame{
      .key = witness.key,
      .sender = witness.sender,
      .salt = witness.salt,
      .inputs = plan.inputs,
      .memo = pack_own_memo({.decisions = plan.decisions, .keys = plan.keys}, plan.anchor.format),
      .earlier_keys = plan.earlier_keys,
      .dummy_seed = witness.dummy_seed,
      .counters = plan.counters,
      .may_keep_pieces = true};
  for (const Decision& decision : plan.decisions) {
    frame.requests.push_back(key_label(decision.request));
  }
  for (const NumberedKey& key : plan.keys) frame.requests.push_back(key_label(key));
  for (const Output& output : plan.outputs) frame.kept.push_back(content_of(output));
  // A notice moves nothing, but its empty note is how the receiver checks it against the leaf.
  if (witness.counterparty && totals.has_addressed) {
    frame.parcel = {*witness.counterparty, content_of({totals.sent}),
                    pack_message(plan.anchor.format, plan.decisions,
                                 witness.counterparty->member.role, plan.listens),
                    most_cut_by(plan.decisions)};
    if (totals.has_release) frame.parcel->content.spare = released_by(witness.sender.member.id);
  }
  return frame;
}

// Nobody can prove that it lacks an amount, or that a clerk said no. So those outcomes are the
// sender's own word.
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
  PLEDGER_TRY(require(!counterparty || root_of(*counterparty) == root_of(witness.sender),
                      "the counterparty is in the sender's registry"));
  for (const Decision& decision : witness.plan.decisions) {
    const notes::Member* receiver = counterparty ? &counterparty->member : nullptr;
    PLEDGER_TRY(witness.plan.anchor.format < ledger::Format::v4
                    ? check_request(witness.sender.member, receiver, decision.request)
                    : check_head(witness.sender.member, receiver, decision.request));
    PLEDGER_TRY(check_outcome(witness, decision));
  }
  return {};
}

// The boxes are packed by the plan's format, and will be read by the statement's.
Result<> check_format(const Plan& plan, ledger::Format format) {
  for (const Decision& decision : plan.decisions) {
    PLEDGER_TRY(check_format_holds(format, decision.request));
    PLEDGER_TRY(require(format >= ledger::Format::v4 || decision.outcome <= format3::kLastOutcome,
                        "the format has each outcome"));
  }
  PLEDGER_TRY(require(plan.anchor.format == format, "the boxes are in the statement's format"));
  PLEDGER_TRY(
      require(has_numbered_keys(format) || plan.keys.empty(), "the format has numbered keys"));
  const auto can_be_read = [](const NumberedKey& key) {
    return key.line < notes::kMaxMembers && std::max(key.number, key.value) <= kMaxKeyValue;
  };
  return require(std::ranges::all_of(plan.keys, can_be_read),
                 "the numbers of the keys are in range");
}

// Requests run in turn, so that a draw and a repayment cannot cover each other out of nothing.
Result<> check_conservation(const Plan& plan) {
  Balances held;
  for (const notes::Input& input : plan.inputs) held += balances_of(input.held.note, input.index);
  PLEDGER_TRY(require(is_in_range(held), "the inputs' sums are in range"));
  for (const auto& [request, outcome] : plan.decisions) {
    if (outcome != Outcome::committed) continue;
    PLEDGER_TRY(require(!shortfall(held, request.operation, request.amount),
                        "the inputs cover each request in its turn"));
    held += change_for_sender(request.operation, request.amount);
  }
  for (const Output& output : plan.outputs) held -= output.balances;
  return require(held == Balances{}, "the new notes hold exactly what is left");
}

// Returning room is a grant in all but name. So a bank that may not grant can only undo a release.
Result<> check_returns(const RequestWitness& witness) {
  if (!bar(witness.state->terms().frozen, witness.sender.member, Operation::grant)) return {};
  constexpr const char* kRule =
      "a bank that may not grant returns only room of the released note that it spends";
  const std::vector<notes::Input>& inputs = witness.plan.inputs;
  std::vector<Amount> returned(inputs.size());
  for (const auto& [request, outcome] : witness.plan.decisions) {
    if (request.operation != Operation::return_release || outcome != Outcome::committed) continue;
    const auto input = std::ranges::find_if(inputs, [&](const notes::Input& one) {
      return one.position == parse_place(request.ref).value().position &&
             one.held.note.content.spare == released_by(request.to.value());
    });
    PLEDGER_TRY(require(input != inputs.end(), kRule));
    Amount& sum = returned[input - inputs.begin()];
    sum += request.amount;
    PLEDGER_TRY(require(sum <= balances_of(input->held.note, input->index).room, kRule));
  }
  return {};
}

}  // namespace

Result<> RequestWitness::satisfies(const ledger::LedgerId& ledger,
                                   const ledger::Statement& statement) const {
  // Each step bounds the amounts that the next one adds up.
  PLEDGER_TRY(check_decisions(*this));
  PLEDGER_TRY(check_format(plan, statement.format));
  const Result<Totals> totals = totals_of(plan);
  PLEDGER_TRY(totals);
  const notes::Frame frame = frame_of(*this, *totals);
  PLEDGER_TRY(notes::check_frame({ledger, contract()}, frame,
                                 transcript_of(*state, frame, totals->drawn_change), statement));
  PLEDGER_TRY(check_conservation(plan));
  return check_returns(*this);
}

Result<notes::Framed> RequestWitness::assemble() const {
  return totals_of(plan).and_then([&](const Totals& totals) {
    const notes::Frame frame = frame_of(*this, totals);
    return notes::assemble(state->scope(), frame, plan.anchor,
                           transcript_of(*state, frame, totals.drawn_change));
  });
}

ledger::Transcript transcript_of(const State& state, const notes::Frame& frame,
                                 Amount drawn_change) {
  const crypto::Scalar randomness = crypto::Scalar::reduce(
      crypto::hash<crypto::ScalarBytes>("outstanding randomness", frame.key.reveal(), frame.salt));
  return {ledger::Equals{kTermsField, encode_terms(state.terms())},
          ledger::Contains{notes::kRegistriesField, encode(root_of(frame.sender))},
          ledger::AddToSum{state.terms().sum_field, state.encrypt(drawn_change, randomness)}};
}

}  // namespace pledger::pool
