#include "validator/batches/signing.h"

#include "base/codec.h"
#include "crypto/random.h"
#include "validator/batches/signer_choice.h"

namespace pledger::validator {
namespace {

constexpr Duration kShortestHedge = 10ms;
constexpr Duration kLongHedge = 1s;  // Waits double until they pass this.
// A co-signer may be this much further behind than the origin.
constexpr Duration kSlack = 5ms;
constexpr size_t kMaxDeclines = 3;
// Every commit waits on the leader's cores, so in a large cluster others do its share.
constexpr size_t kEnoughToSpareLeader = 16;

}  // namespace

void Signing::add(Records records) {
  Round& round = open_round();
  send_part(round, records, false);
  round.check.add(std::move(records));
  if (round.awaited.empty()) ask(round, cosigners_missing(round));
}

void Signing::sign(Records last, Done done) {
  Round& round = open_round();
  open_ = nullptr;
  send_part(round, last, true);
  round.check.close(std::move(last),
                    [this, &round](Places bad) { checked_here(round, std::move(bad)); });
  if (round.awaited.empty()) ask(round, cosigners_missing(round));
  round.done = std::move(done);
  round.bytes = context_.rules.encode_batch(round.check.batch());
  round.hash = context_.rules.hash_of(round.bytes);
  round.closed_at = context_.now();
}

void Signing::receive(ValidatorId from, CheckReply reply) {
  const auto found = rounds_.find(reply.salt);
  if (found == rounds_.end() || &found->second == open_) return;
  Round& round = found->second;
  if (!round.awaited.contains(from) || cosigners_missing(round) == 0 || !could_sign(round, from)) {
    return;
  }
  if (reply.attestation.signer != from || !context_.rules.holds(round.hash, reply.attestation)) {
    return context_.refuse(from, {"bad_signature", "its signature of a batch is wrong"});
  }
  round.awaited.erase(from);
  typical_lateness_.add(context_.now() - round.checked_at.value_or(context_.now()));
  round.attestations.push_back(std::move(reply.attestation));
  reply.tags.resize(std::min(reply.tags.size(), context_.id_limit()));
  round.tags.push_back(std::move(reply.tags));
  finish_if_signed(round);
}

void Signing::receive(ValidatorId from, const CheckDeclined& declined) {
  const auto found = rounds_.find(declined.salt);
  if (found == rounds_.end()) return;
  Round& round = found->second;
  if (!round.awaited.contains(from) || !round.declined.insert(from).second) return;
  round.awaited.erase(from);
  if (cosigners_missing(round) > 0) ask(round, 1);
}

Signing::Round& Signing::open_round() {
  while (open_ == nullptr) {
    const auto salt = crypto::random<uint64_t>();
    const auto [entry, is_new] = rounds_.try_emplace(salt, checks_, salt);
    if (is_new) open_ = &entry->second;
  }
  return *open_;
}

void Signing::send_part(const Round& round, const Records& records, bool is_last) const {
  const auto first = static_cast<uint32_t>(round.check.batch().records.size());
  for (const ValidatorId peer : round.awaited) {
    context_.send(peer, CheckRequest{round.salt(), first, records, is_last});
  }
}

// The wait for others starts here and grows with this validator's own time, so that a cluster
// that is merely busy does not verify everything twice. It also grows with the batch, which
// another co-signer would have to start from the beginning.
void Signing::checked_here(Round& round, Places bad) {
  round.checked_at = context_.now();
  round.attestations.insert(
      round.attestations.begin(),
      context_.rules.attest(round.hash, std::move(bad), context_.self(), context_.signer));
  if (cosigners_missing(round) > 0) {
    const Duration own_time = context_.now() - round.closed_at;
    const Duration again = kCostOfProof * std::ssize(round.check.batch().records);
    hedge_after(std::max(kShortestHedge, again) + own_time + 2 * typical_lateness_.get(),
                round.salt());
  }
  finish_if_signed(round);
}

void Signing::hedge_after(Duration delay, uint64_t salt) {
  context_.threads.loop.after(delay, lifetime_.guard([this, delay, salt] {
    const auto found = rounds_.find(salt);
    if (found == rounds_.end()) return;
    Round& round = found->second;
    context_.metrics.hedges.Increment();
    for (const ValidatorId peer : round.awaited) context_.distances.avoid(peer);
    ask(round, cosigners_missing(round));
    hedge_after(delay < kLongHedge ? 2 * delay : delay, salt);
  }));
}

// Sends the batch so far to `count` more peers. The last that is worth trying may not decline.
void Signing::ask(Round& round, size_t count) {
  std::vector<ValidatorId> eligible = context_.reachable_peers();
  // A leaver may be gone by the time that the batch is ordered, and its signature with it.
  std::erase_if(eligible, [&](ValidatorId peer) {
    return context_.phase_of(peer) != ledger::Phase::voting || !could_sign(round, peer);
  });
  const bool spares_leader = eligible.size() > kEnoughToSpareLeader;
  for (; count > 0 && !eligible.empty(); --count) {
    std::vector<ValidatorId> unasked = eligible;
    std::erase_if(unasked, [&](ValidatorId peer) {
      return round.awaited.contains(peer) || round.declined.contains(peer);
    });
    std::vector<ValidatorId> near =
        quickest_signers(context_, unasked.empty() ? eligible : unasked);
    if (spares_leader && near.size() > 1) std::erase(near, leader_());
    const ValidatorId peer = any_of(near);
    CheckRequest request{round.salt(), 0, round.check.batch().records, &round != open_};
    if (!unasked.empty() && near.size() > 1 && round.declined.size() < kMaxDeclines)
      request.patience_us = patience_us(round);
    round.awaited.insert(peer);
    context_.send(peer, std::move(request));
    std::erase_if(eligible,
                  [&](ValidatorId other) { return context_.rules.same_operator(peer, other); });
  }
}

// A co-signer that is no further behind than this validator holds nothing up.
uint32_t Signing::patience_us(const Round& round) const {
  return (std::min(checks_.backlog(), kLongHedge) + kSlack * (1 << round.declined.size())).count();
}

size_t Signing::cosigners_missing(const Round& round) const {
  return context_.rules.signers_needed() - round.attestations.size() - (round.checked_at ? 0 : 1);
}

bool Signing::could_sign(const Round& round, ValidatorId peer) const {
  const BodyRules& rules = context_.rules;
  return !rules.same_operator(peer, context_.self()) &&
         std::ranges::none_of(round.attestations, [&](const Attestation& attestation) {
           return rules.same_operator(peer, attestation.signer);
         });
}

void Signing::finish_if_signed(Round& round) {
  if (round.attestations.size() < context_.rules.signers_needed()) return;
  // Receivers take the first signer for the origin.
  PLEDGER_CHECK(round.attestations.front().signer == context_.self());
  PLEDGER_CHECK(round.attestations.size() == context_.rules.signers_needed());
  const auto finished = rounds_.extract(round.salt());
  const BodyId id = id_of(round.hash, round.attestations);
  round.done({id,
              std::make_shared<const Body>(std::move(round.bytes), std::move(round.attestations)),
              std::move(round.tags)});
}

}  // namespace pledger::validator
