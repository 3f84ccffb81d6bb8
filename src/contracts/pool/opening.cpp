#include "contracts/pool/opening.h"

#include "contracts/pool/memo.h"
#include "contracts/pool/relation.h"
#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::pool {
namespace {

using crypto::Point;
using crypto::Scalar;
using notes::require;

// In the form of a ciphertext, which is what the ledger knows how to add.
crypto::CiphertextBytes commit(Amount amount, const Scalar& blinding) {
  static const crypto::FixedBase blinding_base(Point::from_label("pool intake blinding"));
  const Point commitment =
      Point::generator_times(Scalar::of(amount.cents)) + blinding_base * blinding;
  return crypto::Ciphertext{Point(), commitment}.encode();
}

Result<Balances> total_of(const Opening& opening) {
  PLEDGER_TRY(require(opening.outputs.size() <= ledger::kNotesPerTx, "at most 3 new notes"));
  Balances total;
  for (const Output& output : opening.outputs) {
    PLEDGER_TRY(notes::check_content(content_of(output)));
    total += output.balances;
  }
  return total;
}

notes::Frame frame_of(const OpeningWitness& witness) {
  const Opening& opening = witness.opening;
  notes::Frame frame{witness.key, witness.sender, witness.salt};
  frame.markers = {opening_label(opening.intake.nonce, opening.number)};
  for (const Output& output : opening.outputs) frame.kept.push_back(content_of(output));
  frame.memo = encode_memo({.opening = true});
  return frame;
}

ledger::Transcript opening_transcript(const OpeningWitness& witness, const notes::Frame& frame,
                                      const Balances& total) {
  ledger::Transcript transcript = transcript_of(*witness.state, frame, total.drawn);
  transcript.emplace_back(ledger::Equals{kIntakeField, encode(witness.opening.intake)});
  transcript.emplace_back(
      ledger::AddToSum{kTakenUpField, commit(total.limit(), witness.opening.blinding)});
  return transcript;
}

}  // namespace

Result<> OpeningWitness::satisfies(const ledger::LedgerId& ledger,
                                   const ledger::Statement& statement) const {
  const Result<Balances> total = total_of(opening);
  PLEDGER_TRY(total);
  PLEDGER_TRY(require(total->drawn == total->cash, "an opening holds its debt as cash"));
  PLEDGER_TRY(require(
      opening.intake.test || (sender.member.role == notes::Role::bank && total->drawn == Amount{}),
      "only a bank takes up capacity, and only as room"));
  const notes::Frame frame = frame_of(*this);
  return notes::check_frame({ledger, contract()}, frame, opening_transcript(*this, frame, *total),
                            statement);
}

Result<Built> build(const State::Ptr& state, const notes::SpendingKey& key,
                    const Opening& opening) {
  const Result<notes::Membership> sender = state->registry().membership(key);
  const Result<Balances> total = total_of(opening);
  PLEDGER_TRY(sender);
  PLEDGER_TRY(total);
  auto witness = std::make_shared<OpeningWitness>();
  witness->state = state;
  witness->key = key;
  witness->sender = *sender;
  witness->salt = crypto::random<ledger::Salt>();
  witness->opening = opening;

  const notes::Frame frame = frame_of(*witness);
  const Result<notes::Framed> framed = notes::assemble(state->scope(), frame, ledger::Anchor{},
                                                       opening_transcript(*witness, frame, *total));
  PLEDGER_TRY(framed);
  return Built{framed->statement, witness, {.notes = framed->kept, .opened = *total}};
}

Result<Scalar> pairwise_blinding(const State& state, const notes::SpendingKey& key,
                                 const Intake& intake) {
  const Result<notes::Membership> self = state.registry().membership(key);
  PLEDGER_TRY(self);
  const crypto::Key exchange = notes::viewing_key(key).exchange;
  Scalar blinding;
  for (const notes::Member& bank : state.registry().members()) {
    if (bank.role != notes::Role::bank || bank.id == self->member.id) continue;
    const std::optional<crypto::Key> pair = crypto::shared_key(exchange, bank.keys.exchange);
    if (!pair) return fail("bad_key", bank.name + " has an unusable key");
    const Scalar term = Scalar::reduce(crypto::hash<crypto::ScalarBytes>(
        "intake blinding", pair->reveal(), state.scope(), intake));
    blinding = self->member.id < bank.id ? blinding + term : blinding - term;
  }
  return blinding;
}

std::vector<ledger::Step> intake_steps(const Intake& intake,
                                       std::vector<ledger::Transaction> openings) {
  std::vector<ledger::Step> steps;
  steps.reserve(openings.size() + 3);
  steps.emplace_back(ledger::Script{contract(), {ledger::Assign{kIntakeField, encode(intake)}}});
  // Adding nothing gives the field a value even when there is no opening.
  steps.emplace_back(
      ledger::Script{contract(), {ledger::AddToSum{kTakenUpField, commit({}, Scalar())}}});
  for (ledger::Transaction& opening : openings) steps.emplace_back(std::move(opening));
  steps.emplace_back(
      ledger::Script{contract(),
                     {ledger::Equals{kTakenUpField, encode(commit(intake.amount, Scalar()))},
                      ledger::Clear{kTakenUpField}, ledger::Clear{kIntakeField}}});
  return steps;
}

}  // namespace pledger::pool
