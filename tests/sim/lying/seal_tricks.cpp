#include "sim/lying/seal_tricks.h"

#include "base/overloaded.h"
#include "ledger/sample.h"
#include "validator/testing/coded_story.h"

namespace pledger::sim {
namespace {

ledger::FieldChange false_governor() {
  const Bytes key = encode(ledger::sample::governor(99).key());
  return {{ledger::kSystem, ledger::kGovernorsField, key}, Bytes{}};
}

}  // namespace

bool SignAnything::hear(ValidatorId from, const validator::Message& message) {
  const auto* theirs = std::get_if<validator::SealSigned>(&message);
  if (theirs == nullptr) return !std::holds_alternative<validator::ChainCopy>(message);
  auto& signatures = signatures_[encode(theirs->vote)];
  signatures.insert({{from, theirs->signature}, {liar().self(), {}}});
  liar().say(from, *theirs);
  if (2 * signatures.size() < liar().status().validators->voters().size()) return true;
  ledger::Certificate certificate{theirs->vote};
  for (const auto& [id, signature] : signatures) certificate.signatures.push_back({id, signature});
  for (const auto& [id, signature] : signatures) liar().say(id, certificate);
  return true;
}

void ForgeSeals::alter(ValidatorId to, validator::Message& message) {
  if (const auto* one = std::get_if<ledger::Certificate>(&message)) true_certificate_ = *one;
  auto* append = body_in<order::Append>(message);
  if (append == nullptr || (misled_ >> to & 1) == 0) return;
  append->previous.index += 1000;
  append->commit = append->base = append->previous;
}

bool ForgeSeals::hear(ValidatorId from, const validator::Message& message) {
  if (const auto* one = std::get_if<ledger::Certificate>(&message)) true_certificate_ = *one;
  if (const auto* seals = std::get_if<validator::SealsWanted>(&message)) {
    offer(from, wanted_[from] = seals->first);
  } else if (const auto* chain = std::get_if<validator::ChainWanted>(&message)) {
    offer(from, chain->first);
  } else {
    return true;
  }
  return false;
}

void ForgeSeals::tick() {
  if (!dice().one_in(10)) return;
  for (const auto& [id, number] : wanted_) offer(id, number);
}

void ForgeSeals::offer(ValidatorId to, ledger::SealNumber number) {
  if (!forged_.contains(number)) {
    auto seal = number <= liar().status().seal ? liar().own_seal(number) : std::nullopt;
    if (!seal) return;
    seal->scan.changes.push_back(false_governor());
    const ledger::SealFiles files = encode_seal(*seal);
    forged_[number] = {seal->header, files};
  }
  const auto& [header, files, frontier] = forged_[number];
  const ledger::Certificate certificate = certificate_of(header);
  liar().say(to, validator::SealCopies{number, {files}, number + dice().any_of({0, 1000}), true});
  liar().say(to, validator::ChainCopy{{certificate, {header}}});
  liar().say(to, certificate);
}

// The liar signs wherever a signature is left blank.
ledger::Certificate ForgeSeals::certificate_of(const ledger::SealHeader& header) {
  ledger::Certificate made = true_certificate_;
  made.seal.number = header.number;
  made.seal.hash = hash_of(header);
  const uint64_t way = dice().below(5);
  for (ledger::VoterSignature& one : made.signatures) {
    if (way == 0) one = {liar().self()};
    if (way == 1) one.signature = {};
  }
  if (way == 2) made.signatures = {{liar().self()}};
  return way == 3 ? true_certificate_ : made;
}

void ForgeHistory::alter(ValidatorId, validator::Message& message) {
  const auto spoil = [&](Bytes& bytes) {
    if (bytes.empty()) return;
    dice().pick(bytes) ^= 1;
    if (dice().one_in(4)) bytes.clear();
  };
  std::visit(
      Overloaded{[&](validator::SnapshotCopy& copy) {
                   if (dice().one_in(3)) return;
                   auto& [checkpoint, coded] = copy.snapshot;
                   checkpoint.fields.apply(false_governor());
                   if (!dice().one_in(4)) coded.snapshot = hash_of(checkpoint);
                 },
                 [&](validator::SpentCopy& copy) { spoil(copy.entries); },
                 [&](validator::BlocksCopy& copy) { spoil(copy.blocks); },
                 [&](validator::HoldingReport& report) { report.holds_all = true; }, [](auto&) {}},
      message);
  const bool describes_segments = std::holds_alternative<validator::SegmentCopies>(message) ||
                                  std::holds_alternative<validator::HoldingWanted>(message);
  if (describes_segments && dice().one_in(3)) liar().mutator().mutate(message);
}

void ForgeNullifiers::alter(ValidatorId, validator::Message& message) {
  auto* copy = std::get_if<validator::SpentCopy>(&message);
  if (copy == nullptr) return;
  const auto [forged, is_new] = by_end_.try_emplace(copy->wanted.end);
  if (is_new)
    forged->second = validator::testing::FalseNullifiers::forge(liar().disk(), forged->first);
  if (forged->second) copy->entries = forged->second->portion(copy->wanted);
}

void ForgeShards::alter(ValidatorId, validator::Message& message) {
  auto* copy = std::get_if<validator::BlocksCopy>(&message);
  if (copy == nullptr || copy->blocks.empty()) return;
  validator::testing::spoil_past_checksums(copy->blocks, dice().below(copy->blocks.size()));
}

void ForgeShards::tick() {
  if (dice().one_in(10))
    liar().say(liar().any_peer(), validator::SealsWanted{2 + dice().below(8), 1});
}

void SmuggleProofs::tick() {
  if (!dice().one_in(40)) return;
  const auto seal = liar().own_seal(liar().status().certified);
  if (!seal) return;
  const uint64_t salt = dice().next();
  batch_ = {salt, {ledger::sample::transaction(salt, {seal->header.number, seal->header.root})}};
  liar().say(liar().any_peer(), validator::CheckRequest{salt, 0, batch_.records, true});
}

bool SmuggleProofs::hear(ValidatorId, const validator::Message& message) {
  const auto* reply = std::get_if<validator::CheckReply>(&message);
  if (reply == nullptr || reply->salt != batch_.salt) return true;
  const validator::Attestation own{liar().self()};
  validator::Attestation cleared = reply->attestation;
  cleared.bad.clear();
  const auto attestations = dice().any_of<std::vector<validator::Attestation>>(
      {{own}, {own, own}, {own, cleared}, {cleared, own}, {own, reply->attestation}});
  const validator::SignedBody body{
      {}, std::make_shared<validator::Body>(encode(batch_), attestations), {reply->tags}};
  for (const ValidatorId id : liar().status().validators->members()) {
    dice().one_in(4) ? liar().say(id, body) : liar().say(id, body.copy_for(id));
  }
  return false;
}

}  // namespace pledger::sim
