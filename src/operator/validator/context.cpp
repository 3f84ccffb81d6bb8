#include "validator/context.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "crypto/random.h"

namespace pledger::validator {
namespace {

// It keeps a validator that is cut off from taking calls for more than five seconds.
constexpr Duration kLongestRoundTrip = 900ms;

}  // namespace

Context::Context(Setup given, const Ports& ports)
    : setup(std::move(given)),
      threads(ports.threads),
      transport(ports.transport),
      wary_disk(ports.disk),
      verifier(ports.verifier),
      rules(setup.genesis->charter),
      signer(setup.secrets.signer),
      pair_keys(setup.genesis->charter, setup.self, setup.secrets.envelope),
      validators_(setup.validators ? setup.validators
                                   : ledger::ValidatorSet::of_founders(setup.genesis->charter)),
      grounds_(setup.grounds.beginning_with(*validators_)),
      voter_count_(validators_->voters().size()) {
  PLEDGER_CHECK(self() < validators_->ever().size());
  take_keys();
}

void Context::take_keys() {
  rules.learn(*validators_);
  pair_keys.learn(*validators_);
}

void Context::adopt(ledger::SharedSet validators) {
  if (validators->version() <= validators_->version()) return;
  const ledger::SharedSet before = std::exchange(validators_, std::move(validators));
  voter_count_ = validators_->voters().size();
  if (is_in_epoch()) take_keys();  // Work on an ended epoch's log still needs that epoch's keys.
  // Nobody will speak to them again, so this is their last chance to hear why.
  for (const ValidatorId id : before->members()) {
    if (id != self() && !validators_->is_member(id)) send(id, news_since(before->version()));
  }
  transport.follow(validators_);
  spdlog::info("the validators are now {}, of whom {} vote",
               fmt::join(validators_->members(), ", "), size());
  if (!validators_->is_member(self()) || !setup.is_known_to(*validators_)) {
    spdlog::warn("this validator has been removed; stop it, and {}",
                 validators_->epoch() > before->epoch()
                     ? "keep its disk, which may hold what the recovery lost"
                     : "destroy its keys and its disk");
  }
}

void Context::learn(std::span<const ledger::SignedUpdate> updates) {
  adopt(ledger::after_hearing(validators_, updates, grounds_));
  // Anyone can send these, so they halt nothing and are logged once.
  if (ledger::has_later_recovery(updates, *validators_) &&
      !std::exchange(has_doubted_recovery_, true)) {
    spdlog::error(
        "a peer tells of a recovery that this validator cannot check; the runbook's \"After a "
        "recovery\" has the steps");
  }
}

void Context::enter(const ledger::SharedSet& of_log) {
  transport.enter(*of_log);
  adopt(of_log);
  if (is_in_epoch()) take_keys();
}

void Context::note_governors(const ledger::GovernorsHash& governors) {
  if (std::exchange(grounds_.governors, governors) != governors)
    transport.note_governors(governors);
}

SetNews Context::news_since(uint64_t version) const {
  const auto updates = validators_->updates_from(version);
  return {validators_->version(), {updates.begin(), updates.end()}};
}

ValidatorId Context::member_after(ValidatorId id) const {
  const ledger::ValidatorIds& members = validators_->members();
  const auto next = std::ranges::upper_bound(members, id);
  return next == members.end() ? members.front() : *next;
}

void Context::send(ValidatorId to, const Message& message) const {
  if (!is_new_kind(message) || transport.is_up_to_date(to))
    transport.send(to, encode_message(message));
}

void Context::broadcast(const Message& message) const {
  const SharedBytes bytes = encode_message(message);
  for (const ValidatorId peer : validators_->members()) {
    if (peer != self() && (!is_new_kind(message) || transport.is_up_to_date(peer)))
      transport.send(peer, bytes);
  }
}

std::vector<ValidatorId> Context::reachable_peers() const {
  std::vector<ValidatorId> peers;
  if (!is_in_epoch()) return peers;
  for (const ValidatorId peer : validators_->members()) {
    if (peer != self() && phase_of(peer) != ledger::Phase::joining && transport.reaches(peer)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

Duration Context::round_trip() const {
  return std::min(distances.to_majority(validators_->voters()), kLongestRoundTrip);
}

Duration Context::round_trip_with_queues() const {
  return std::min(round_trip() + distances.queue(), kLongestRoundTrip);
}

void Context::refuse(ValidatorId from, const Error& error) {
  metrics.bad_messages.Increment();
  if (now() < next_complaint_) return;
  next_complaint_ = now() + 1s;
  spdlog::warn("refused a message from validator {}: {}", from, error.message);
}

ValidatorId any_of(const std::vector<ValidatorId>& choices) {
  return choices[crypto::random_below(choices.size())];
}

}  // namespace pledger::validator
