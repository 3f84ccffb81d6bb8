#include "consortium/testing/test_ledger.h"

#include "base/check.h"
#include "consortium/member_keys.h"
#include "notes/scanner.h"

namespace pledger::consortium {
namespace {

// What the effects add to the member's balances.
pool::Balances change_of(const pool::Effects& effects) {
  pool::Balances change = effects.opened;
  for (const auto& [request, outcome] : effects.decisions) {
    if (outcome == pool::Outcome::committed)
      change += change_for_sender(request.operation, request.amount);
  }
  for (const pool::Transfer& transfer : effects.received) {
    change += change_for_receiver(transfer.operation, transfer.amount);
  }
  return change;
}

void take_in(Restored& restored, ledger::Position position, const pool::Effects& effects) {
  for (const notes::PieceId& piece : effects.spent) PLEDGER_CHECK(restored.unspent.erase(piece));
  for (const notes::HeldNote& held : effects.notes) {
    for (uint16_t index = 0; index < held.note.content.count; ++index) {
      restored.unspent[{position, held.slot, index}] = {held, pool::balances_of(held.note, index)};
    }
  }
  restored.balances += change_of(effects);
  restored.history.push_back(effects);
}

}  // namespace

TestConsortium sample_consortium(uint16_t pieces) {
  using enum notes::Role;
  return {.members = {{"alder", bank, {1'000'000}},
                      {"birch", bank, {500'000}},
                      {"cedar", bank, {250'000}},
                      {"mill", exporter},
                      {"press", exporter}},
          .limits = {{"mill", "alder", {100'000}, {30'000}}, {"press", "birch", {50'000}}},
          .pieces = pieces};
}

ledger::Charter sample_charter() { return {.name = "sample", .test = true}; }

TestLedger::TestLedger(const TestConsortium& consortium)
    : TestLedger(make_test_genesis(sample_charter(), consortium, 1).value()) {}

TestLedger::TestLedger(ledger::Format founded_in)
    : TestLedger([&] {
        TestConsortium consortium = sample_consortium();
        consortium.format = founded_in;
        return consortium;
      }()) {}

TestLedger::TestLedger(TestGenesis genesis)
    : genesis_(std::move(genesis)), id_(ledger::id_of(genesis_.genesis.charter)) {
  keep(ledger_->found(genesis_.genesis.founding).value());
}

notes::SpendingKey TestLedger::key(notes::MemberId member) const {
  return notes::spending_key(genesis_.seeds.at(member));
}

std::vector<Sighting> TestLedger::scan(notes::MemberId member) const {
  notes::Scanner scanner(notes::viewing_key(key(member)), member);
  scanner.meet(state_->registry());
  std::vector<Sighting> sightings;
  for (const auto& [header, scan, detail, evidence] : seals_) {
    for (const auto [row, sender] : scanner.find(notes::tags_of(header.number, scan.rows))) {
      sightings.push_back(
          {header.end - scan.rows.size() + row, sender, &scan.rows[row], &detail.rows[row]});
    }
  }
  return sightings;
}

Restored TestLedger::restore(notes::MemberId member) const {
  const notes::ViewingKey view = notes::viewing_key(key(member));
  Restored restored;
  for (const auto& [position, sender, row, detail] : scan(member)) {
    const auto effects = sender == member ? read_own(*state_, view, member, *row, *detail)
                                          : read_received(*state_, view, member, sender, *row);
    if (effects) take_in(restored, position, *effects);
  }
  return restored;
}

notes::Input TestLedger::input(const notes::HeldNote& held, ledger::Position position,
                               uint16_t index) const {
  notes::Input input{held, position, index};
  std::vector<ledger::TreeHash> nodes = leaves_;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    if (nodes.size() % 2 == 1) nodes.push_back(ledger::empty_subtree(level));
    input.path[level] = nodes.at((position >> level) ^ 1);
    for (size_t i = 0; i < nodes.size(); i += 2) {
      nodes[i / 2] = ledger::parent_of(nodes[i], nodes[i + 1]);
    }
    nodes.resize(nodes.size() / 2);
  }
  return input;
}

pool::Plan TestLedger::plan(notes::MemberId member, std::vector<pool::Decision> decisions) const {
  pool::Plan plan{.anchor = anchor(), .decisions = std::move(decisions)};
  pool::Balances left = change_of({.decisions = plan.decisions});
  for (const auto& [id, piece] : restore(member).unspent) {
    if (plan.inputs.size() == ledger::kNullifiersPerTx) break;
    plan.inputs.push_back(input(piece.held, id.position, id.index));
    left += piece.balances;
  }
  plan.outputs = {{left}};
  return plan;
}

Result<ledger::Transaction> TestLedger::prove(notes::MemberId member,
                                              const pool::Plan& plan) const {
  pool::Plan counted = plan;
  const uint16_t count = proofs_[member]++;
  if (!plan.counters) counted.counters = {count, static_cast<uint8_t>(count)};
  return build_and_prove(prover_, state_, key(member), counted);
}

Result<ledger::Receipt> TestLedger::submit(ledger::Record record) {
  if (!proof::MockVerifier(proof::CpuCost::zero()).verify_all(id_, record)) {
    return fail("invalid", "a proof does not verify");
  }
  return apply(std::move(record));
}

Result<ledger::Receipt> TestLedger::apply(ledger::Record record) {
  return ledger::prepare(id_, std::move(record)).map([&](const ledger::Prepared& prepared) {
    return ledger_->apply({&prepared, 1}).front();
  });
}

void TestLedger::seal(bool even_if_empty) {
  if (const auto sealed = ledger_->seal({seals_.size(), 1}, unix_time_ms_, even_if_empty)) {
    keep(*sealed);
  }
}

void TestLedger::commit(notes::MemberId member, const pool::LedgerRequest& request) {
  const auto receipt = submit(prove(member, plan(member, {{request}})).value());
  PLEDGER_CHECK(receipt.value().verdict == ledger::Verdict::committed);
  seal();
}

void TestLedger::enact(const Proposal& proposal) {
  std::vector<ledger::Endorsement> endorsements;
  for (const notes::Member& member : state_->registry().members()) {
    if (member.role == notes::Role::bank && !member.retired)
      endorsements.push_back(endorse(present_view(), proposal, key(member.id)).value());
  }
  const auto receipt = submit(act_of(present_view(), proposal, endorsements).value());
  PLEDGER_CHECK(receipt.value().verdict == ledger::Verdict::committed);
  seal();
}

notes::MemberId TestLedger::renew(notes::MemberId member) {
  const notes::Seed seed = notes::random_seed();
  const notes::Member& record = state_->registry().members().at(member);
  NewKey change =
      new_key_of(record.name, record.role, spending_key(seed), viewing_key(key(member)));
  change.consent =
      pool::prove(prover_, *state_, consent_to(view(), change, key(member)).value()).value();
  enact(change);
  add_seed(seed);
  return genesis_.seeds.size() - 1;
}

ledger::Verdict TestLedger::force(ledger::Motion motion) {
  if (motion.sequence == 0) motion.sequence = act_count(fields());
  ledger::Act act{std::move(motion)};
  for (const notes::Member& member : state_->registry().members()) {
    if (member.role != notes::Role::bank) continue;
    act.endorsements.push_back(ledger::endorse(id_, act.motion, governor_of(key(member.id))));
  }
  const ledger::Verdict verdict = submit(std::move(act)).value().verdict;
  seal();
  return verdict;
}

void TestLedger::switch_format() {
  enact(NewFormat{ledger::kCurrentFormat});
  ledger_->raise_format(ledger::kCurrentFormat);
  seal();
}

void TestLedger::absorb(const ledger::SealFiles& files) {
  PLEDGER_CHECK(
      ledger_->absorb(ledger::read_seal(files).value(), ledger::FillerRule::allowed).has_value());
  keep({.files = files});
}

void TestLedger::go_back_to(ledger::SealNumber last) {
  std::vector<ledger::Seal> kept = std::exchange(seals_, {});
  kept.resize(last);
  leaves_.clear();
  ledger_.reset();
  ledger_.emplace(id_, spent_.emplace());
  for (ledger::Seal& seal : kept) absorb(ledger::encode_seal(seal));
}

void TestLedger::recover(const ledger::ValidatorSet& validators, ledger::SignedUpdate& link) {
  auto& [terms, endorsements] = link.recovery.value();
  go_back_to(terms.kept.number);
  const ledger::UpdateHash hash = hash_of(validators.ledger(), link.update, terms);
  endorsements.clear();
  for (const notes::Member& member : state_->registry().members()) {
    if (member.role != notes::Role::bank || member.retired) continue;
    const crypto::Signer governor = governor_of(key(member.id));
    endorsements.push_back({governor.key(), governor.sign(hash)});
  }
  keep(ledger_->begin_epoch(link));
  keep(ledger_->begin_epoch(link));
}

void TestLedger::keep(const ledger::Sealed& sealed) {
  const ledger::Seal& seal = seals_.emplace_back(ledger::read_seal(sealed.files).value());
  for (const ledger::ScanRow& row : seal.scan.rows) leaves_.push_back(row.leaf);
  // Reading the state takes milliseconds, and only acts and locks change it.
  const auto changes_state = [](const ledger::FieldChange& change) {
    const ledger::FieldName& field = change.key.field;
    return field == pool::kTermsField || field == pool::kCapacityField ||
           field == notes::kMembersField || field == ledger::kFormatField;
  };
  if (std::ranges::any_of(seal.scan.changes, changes_state)) {
    state_ = pool::State::read(id_, fields()).value();
  }
}

}  // namespace pledger::consortium
