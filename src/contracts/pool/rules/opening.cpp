#include "contracts/pool/rules/opening.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "contracts/pool/rules/cut.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/relation.h"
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
  for (const Output& output : opening.outputs) frame.kept.push_back(content_of(output));
  frame.memo = pack_own_memo({.opening = true, .lines = opening.lines});
  frame.names_sender = true;
  return frame;
}

ledger::Transcript opening_transcript(const OpeningWitness& witness, const notes::Frame& frame,
                                      const Balances& total) {
  ledger::Transcript transcript = transcript_of(*witness.state, frame, total.drawn);
  transcript.emplace_back(ledger::Equals{kIntakeField, encode(witness.opening.intake)});
  transcript.emplace_back(ledger::Assign{kMakerField, encode(witness.sender.member.id)});
  transcript.emplace_back(
      ledger::AddToSum{kTakenUpField, commit(total.limit(), witness.opening.blinding)});
  return transcript;
}

Result<Scalar> pairwise_blinding(const State& state, const notes::SpendingKey& key,
                                 const Intake& intake, std::span<const MemberId> takers) {
  const notes::ViewingKey view = notes::viewing_key(key);
  const notes::Member* self = state.registry().find(address_of(view));
  if (self == nullptr || std::ranges::count(takers, self->id) == 0) {
    return fail("not_allowed", "these keys are not those of a bank that takes a share");
  }
  Scalar blinding;
  for (const MemberId id : takers) {
    if (id == self->id) continue;
    const notes::Member& other = state.registry().members().at(id);
    const std::optional<crypto::Key> pair = crypto::shared_key(view.exchange, other.keys.exchange);
    if (!pair) return fail("bad_key", other.name + " has an unusable key");
    const Scalar term = Scalar::reduce(crypto::hash<crypto::ScalarBytes>(
        "intake blinding", pair->reveal(), state.scope(), intake));
    blinding = self->id < id ? blinding + term : blinding - term;
  }
  return blinding;
}

auto made_for_another() {
  return fail("bad_opening", "an opening was made for another draft or proposal; make it again");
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
  PLEDGER_TRY(require(opening.intake.test || opening.lines.empty(), "only a test opens lines"));
  const notes::Frame frame = frame_of(*this);
  return notes::check_frame({ledger, contract()}, frame, opening_transcript(*this, frame, *total),
                            statement);
}

Result<Unproved> build(const State::Ptr& state, const notes::SpendingKey& key,
                       const Opening& opening, const ledger::Anchor& anchor) {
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
  const Result<notes::Framed> framed =
      notes::assemble(state->scope(), frame, {anchor, state->format()},
                      opening_transcript(*witness, frame, *total));
  PLEDGER_TRY(framed);
  return Unproved{framed->statement,
                  witness,
                  {.notes = framed->kept, .opened = *total, .opened_lines = opening.lines}};
}

Result<Unproved> build_share(const State::Ptr& state, const notes::SpendingKey& key,
                             const Intake& intake, std::span<const MemberId> takers, Amount share) {
  if (share > intake.amount) return fail("bad_amount", "the share is more than the whole");
  return pairwise_blinding(*state, key, intake, takers).and_then([&](const Scalar& blinding) {
    return build(state, key, Opening{intake, cut(share, ledger::kNotesPerTx, as_room), blinding});
  });
}

std::optional<MemberId> maker_of(const ledger::Transaction& opening, const Intake& intake) {
  const ledger::Statement& statement = opening.statement;
  const ledger::Query gate = ledger::Equals{kIntakeField, encode(intake)};
  if (statement.contract != contract() || std::ranges::count(statement.transcript, gate) != 1) {
    return std::nullopt;
  }
  for (const ledger::Query& query : statement.transcript) {
    const auto* assign = std::get_if<ledger::Assign>(&query);
    if (assign == nullptr || assign->field != kMakerField) continue;
    if (const Result<MemberId> maker = decode<MemberId>(assign->value)) return *maker;
  }
  return std::nullopt;
}

Result<> check_makers(const notes::Registry& registry, const Intake& intake,
                      std::span<const MemberId> takers,
                      std::span<const ledger::Transaction> openings) {
  std::multiset<MemberId> makers;
  for (const ledger::Transaction& opening : openings) {
    const std::optional<MemberId> maker = maker_of(opening, intake);
    if (!maker) return made_for_another();
    makers.insert(*maker);
  }
  for (const MemberId taker : takers) {
    if (const size_t count = makers.erase(taker); count != 1) {
      return fail(
          "bad_opening",
          fmt::format(
              "each bank that takes a share makes one opening, and {} of those given are by {}",
              count, registry.members().at(taker).name));
    }
  }
  if (!makers.empty()) return fail("bad_opening", "an opening is by a member that takes no share");
  return {};
}

Result<std::vector<ledger::Step>> intake_steps(const Intake& intake,
                                               std::vector<ledger::Transaction> openings) {
  if (!std::ranges::all_of(openings,
                           [&](const auto& one) { return maker_of(one, intake).has_value(); })) {
    return made_for_another();
  }
  std::vector<ledger::Step> steps;
  steps.reserve(openings.size() + 3);
  steps.emplace_back(ledger::Script{contract(), {ledger::Assign{kIntakeField, encode(intake)}}});
  // Adding nothing gives the field a value even when there is no opening.
  steps.emplace_back(
      ledger::Script{contract(), {ledger::AddToSum{kTakenUpField, commit({}, Scalar())}}});
  for (ledger::Transaction& opening : openings) steps.emplace_back(std::move(opening));
  steps.emplace_back(ledger::Script{
      contract(),
      {ledger::Equals{kTakenUpField, encode(commit(intake.amount, Scalar()))},
       ledger::Clear{kTakenUpField}, ledger::Clear{kMakerField}, ledger::Clear{kIntakeField}}});
  return steps;
}

}  // namespace pledger::pool
