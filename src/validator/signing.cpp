#include "validator/signing.h"

#include "base/codec.h"

namespace pledger::validator {
namespace {

constexpr Duration kShortestHedge = 10ms;
constexpr Duration kLongHedge = 1s;  // Waits double until they pass this.
// A peer that another overtook may be dead, so it counts as this many times as late.
constexpr int kOvertakenPenalty = 8;
// Every commit waits on the leader's cores, so in a large cluster others do its share.
constexpr size_t kEnoughToSpareLeader = 16;

}  // namespace

void Signing::sign(Batch batch, Done done) {
  Bytes bytes = encode(batch);
  const BatchHash hash = context_.rules.hash_of(bytes);
  Round& round = rounds_[hash] = {std::move(bytes), std::move(done), context_.now()};
  ask_more(round);
  checks_.verify(std::move(batch.records),
                 lifetime_.guard([this, hash](const Records&, Places bad) {
                   checked_here(hash, std::move(bad));
                 }));
}

void Signing::receive(ValidatorId from, CheckReply reply) {
  const auto found = rounds_.find(reply.batch);
  if (found == rounds_.end()) return;
  Round& round = found->second;
  if (!round.awaited.contains(from) || cosigners_missing(round) == 0 || !could_sign(round, from)) {
    return;
  }
  if (reply.attestation.signer != from || !context_.rules.holds(reply.batch, reply.attestation)) {
    return context_.refuse(from, {"bad_signature", "its signature of a batch is wrong"});
  }
  const Duration late = lateness(round, round.awaited.extract(from).mapped());
  choice_.observe(from, late, context_.now());
  typical_lateness_.add(late);
  round.attestations.push_back(std::move(reply.attestation));
  finish_if_signed(reply.batch);
}

// The wait for others starts here and grows with this validator's own time, so that a cluster
// that is merely busy does not verify everything twice.
void Signing::checked_here(const BatchHash& hash, Places bad) {
  Round& round = rounds_.at(hash);
  round.checked = context_.now();
  round.attestations.insert(
      round.attestations.begin(),
      context_.rules.attest(hash, std::move(bad), context_.self(), context_.signer));
  if (cosigners_missing(round) > 0) {
    hedge_after(kShortestHedge + (context_.now() - round.started) + 2 * typical_lateness_.get(),
                hash);
  }
  finish_if_signed(hash);
}

void Signing::hedge_after(Duration delay, const BatchHash& hash) {
  context_.threads.loop.after(delay, lifetime_.guard([this, delay, hash] {
    const auto found = rounds_.find(hash);
    if (found == rounds_.end()) return;
    context_.metrics.hedges.Increment();
    ask_more(found->second);
    hedge_after(delay < kLongHedge ? 2 * delay : delay, hash);
  }));
}

void Signing::ask_more(Round& round) {
  std::vector<ValidatorId> eligible = context_.reachable_peers();
  std::erase_if(eligible, [&](ValidatorId peer) { return !could_sign(round, peer); });
  if (eligible.size() > kEnoughToSpareLeader) std::erase(eligible, leader_());
  for (size_t wanted = cosigners_missing(round); wanted > 0 && !eligible.empty(); --wanted) {
    std::vector<ValidatorId> unasked = eligible;
    std::erase_if(unasked, [&](ValidatorId peer) { return round.awaited.contains(peer); });
    const ValidatorId peer = choice_.choose(unasked.empty() ? eligible : unasked, context_.now());
    round.awaited.try_emplace(peer, context_.now());
    context_.send(peer, CheckRequest{round.batch});
    std::erase_if(eligible,
                  [&](ValidatorId other) { return context_.rules.same_operator(peer, other); });
  }
}

size_t Signing::cosigners_missing(const Round& round) const {
  return context_.rules.signers_needed() - round.attestations.size() - (round.checked ? 0 : 1);
}

bool Signing::could_sign(const Round& round, ValidatorId peer) const {
  const BodyRules& rules = context_.rules;
  return !rules.same_operator(peer, context_.self()) &&
         std::ranges::none_of(round.attestations, [&](const Attestation& attestation) {
           return rules.same_operator(peer, attestation.signer);
         });
}

// How much longer a peer has taken than this validator took.
Duration Signing::lateness(const Round& round, Instant asked_at) const {
  if (!round.checked) return {};
  return std::max(context_.now() - asked_at - (*round.checked - round.started), Duration{});
}

void Signing::finish_if_signed(const BatchHash& hash) {
  if (rounds_.at(hash).attestations.size() < context_.rules.signers_needed()) return;
  Round round = std::move(rounds_.extract(hash).mapped());
  for (const auto& [peer, asked_at] : round.awaited) {
    choice_.observe(peer, kOvertakenPenalty * lateness(round, asked_at), context_.now());
  }
  const BodyId id = id_of(hash, round.attestations);
  round.done(
      {id, std::make_shared<const Body>(std::move(round.batch), std::move(round.attestations))});
}

}  // namespace pledger::validator
