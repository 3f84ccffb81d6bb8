#include "validator/commit/certifier.h"

#include <fmt/format.h>

#include "validator/commit/sealing.h"

namespace pledger::validator {
namespace {

// A validator with no readers checks about this many signatures for each seal.
constexpr size_t kChecksForOneSeal = 8;
constexpr size_t kMostSignedAtOnce = 8;
constexpr size_t kMostUnreleasedSeals = 64;
constexpr size_t kMostUnreleasedBytes = 64 << 20;
constexpr Duration kLongestCertificateAskGap = 1s;
constexpr Duration kStuckWithoutCertificate = 5s;

// Those who are to blame if the candidate is no certificate.
std::vector<ValidatorId> liars_behind(const ledger::ValidatorSet& set,
                                      const Tally::Candidate& candidate) {
  std::vector<ValidatorId> liars;
  if (candidate.sender) {
    if (!check_past_certificate(set, candidate.certificate)) liars.push_back(*candidate.sender);
    return liars;
  }
  for (const ledger::VoterSignature& one : candidate.certificate.signatures) {
    if (!holds(set, candidate.certificate.seal, one)) liars.push_back(one.signer);
  }
  return liars;
}

}  // namespace

Certifier::Certifier(Context& context, std::shared_ptr<store::CertificateStore> certificates,
                     OwnChain own, const AllClear& all_clear, KnownLeader leader, Events events)
    : context_(context),
      certificates_(std::move(certificates)),
      own_(std::move(own)),
      all_clear_(all_clear),
      leader_(std::move(leader)),
      events_(std::move(events)),
      stored_(certificates_->newest()),
      synced_(own_.head()) {
  wait_afresh();
}

bool Certifier::is_stuck() const {
  return held_.number == 0 || own_.head() - held_.number > ledger::kWindowSeals / 2 ||
         (is_waiting() && context_.now() - waiting_since_ > kStuckWithoutCertificate);
}

size_t Certifier::stride() const { return (context_.size() - 1) / (2 * kChecksForOneSeal) + 1; }

void Certifier::wait_afresh() {
  waiting_since_ = context_.now();
  ask_at_ = waiting_since_ + Sealing::kSealGap * (wants_each() ? 1 : stride()) +
            2 * context_.round_trip();
  asks_ = 0;
}

void Certifier::progressed(const Progress& progress) {
  if (progress.seals.empty()) return;
  if (!is_waiting() || progress.absorbed) wait_afresh();
  for (const ledger::SealVote& seal : progress.votes) own_.add(seal);
  for (const SharedSealed& sealed : progress.seals) {
    unreleased_bytes_ += ledger::size_of(unreleased_.emplace_back(sealed)->files);
  }
  for (; unreleased_.size() > kMostUnreleasedSeals || unreleased_bytes_ > kMostUnreleasedBytes;
       unreleased_.pop_front()) {
    unreleased_bytes_ -= ledger::size_of(unreleased_.front()->files);
  }
  take_stored();
  if (progress.absorbed) own_.note_certified(own_.head());
  if (progress.certificate) take(*progress.certificate);
  check_next();
}

void Certifier::synced(ledger::SealNumber through) {
  synced_ = std::max(synced_, through);
  sign_due();
}

std::optional<SealSigned> Certifier::sign(ledger::SealNumber number) const {
  const ledger::ValidatorSet& set = *context_.validators();
  const std::optional<ledger::SealVote> vote = own_.vote_for(number);
  if (!vote || number > synced_ || number >= refused_from_ || stored_ ||
      !all_clear_.covers(number) || vote->electorate.epoch < electorate_of(set).epoch ||
      !std::ranges::binary_search(voters_in(set, vote->electorate), context_.self())) {
    return std::nullopt;
  }
  return SealSigned{*vote, context_.signer.sign(hash_of(set.ledger(), *vote)), wants_each()};
}

// Peers sync at different times, so it signs each seal and not only the newest.
void Certifier::sign_due() {
  // A history with no certificate at all is taken as it stands, by the newest voters that are
  // known.
  const ledger::Electorate known = electorate_of(*context_.validators());
  if (held_.number == 0 && known.epoch == own_.signers().epoch) own_.begin_with(known);
  const ledger::SealNumber last = std::min(synced_, own_.last_to_sign());
  const std::optional<ValidatorId> leader = leader_();
  for (auto number = last - std::min(last, kMostSignedAtOnce) + 1; number <= last; ++number) {
    const std::optional<ledger::SealVote> vote = own_.vote_for(number);
    if (!vote || !store::is_newer(*vote, signed_) || !store::is_newer(*vote, held_)) continue;
    const std::optional<SealSigned> signature = sign(number);
    if (!signature) continue;
    signed_ = *vote;
    tally_.add(context_.self(), *signature);
    if (leader && leader != context_.self()) context_.send(*leader, *signature);
  }
  check_next();
}

void Certifier::leader_changed() {
  want_each_.clear();
  signed_ = {};
  sign_due();
  if (const auto leader = leader_()) ask(leader);
}

void Certifier::set_has_readers(bool has_readers) {
  if (std::exchange(has_readers_, has_readers) == has_readers) return;
  if (const auto leader = leader_()) ask(leader);
}

void Certifier::refuse_from(ledger::SealNumber first) {
  if (std::exchange(refused_from_, first) < first) sign_due();
}

// With no peer, it asks them all.
void Certifier::ask(std::optional<ValidatorId> peer) {
  const ledger::SealNumber last = own_.last_to_sign();
  const CertificateWanted wanted{synced_ > held_.number ? std::min(synced_, last) : last, held_,
                                 wants_each()};
  if (!peer) return context_.broadcast(wanted);
  if (peer != context_.self()) context_.send(*peer, wanted);
}

void Certifier::tick() {
  take_stored();
  sign_due();
  if (!is_waiting() || context_.now() < ask_at_) return;
  ask(asks_++ == 0 ? leader_() : std::nullopt);
  ask_at_ = context_.now() + context_.round_trip() +
            std::min<Duration>(asks_ * Sealing::kSealGap, kLongestCertificateAskGap);
}

void Certifier::receive(ValidatorId from, const SealSigned& signature) {
  want_each_[from] = signature.wants_each;
  if (!store::is_newer(signature.vote, held_)) return;
  if (liars_.contains(from) &&
      !holds(*context_.validators(), signature.vote, {from, signature.signature})) {
    return;
  }
  tally_.add(from, signature);
  check_next();
}

void Certifier::receive(ValidatorId from, ledger::Certificate certificate) {
  if (liars_.contains(from) || certificate.signatures.size() > context_.id_limit()) return;
  tally_.add(from, std::move(certificate));
  check_next();
}

void Certifier::receive(ValidatorId from, const CertificateWanted& wanted) {
  want_each_[from] = wanted.wants_each;
  auto certificate = certificates_->recent_at_or_after(wanted.number);
  if (!certificate) certificate = certificates_->newest();
  if (certificate && store::is_newer(certificate->seal, wanted.held)) {
    context_.send(from, *certificate);
    if (certificate->seal.number >= wanted.number) return;
  }
  if (const auto signature = sign(wanted.number)) context_.send(from, *signature);
}

void Certifier::check_next() {
  if (is_checking_ || own_.head() >= refused_from_) return;
  auto candidate = tally_.take_best(own_, held_, *context_.validators());
  if (!candidate) return;
  is_checking_ = true;
  offload(
      context_.threads.helpers, context_.threads.loop,
      [set = context_.validators(), candidate = *candidate] {
        return liars_behind(*set, candidate);
      },
      lifetime_.guard(std::bind_front(&Certifier::checked, this, *candidate)));
}

void Certifier::checked(const Tally::Candidate& candidate, const std::vector<ValidatorId>& liars) {
  is_checking_ = false;
  for (const ValidatorId liar : liars) {
    liars_.insert(liar);
    tally_.forget(liar, candidate.certificate.seal.number);
    context_.refuse(liar, {ledger::kBadCertificate, "its signature or certificate is false"});
  }
  if (liars.empty()) {
    if (leader_() == context_.self()) announce(candidate.certificate);
    take(candidate.certificate);
  }
  sign_due();
}

// The others take turns, so that no seal has them all check at once.
void Certifier::announce(const ledger::Certificate& certificate) {
  const SharedBytes message = encode_message(certificate);
  for (const ValidatorId peer : context_.validators()->members()) {
    const bool is_due = want_each_[peer] || (certificate.seal.number + peer) % stride() == 0;
    if (is_due && peer != context_.self()) context_.transport.send(peer, message);
  }
}

void Certifier::take_stored() {
  if (stored_ && stored_->seal.electorate.epoch < own_.signers().epoch) stored_.reset();
  if (!stored_ || stored_->seal.number > own_.head()) return;
  if (own_.contradicts(stored_->seal)) {
    return events_.fault({kDiverged, fmt::format("its seal {} is not the one that it has a "
                                                 "certificate of",
                                                 stored_->seal.number)});
  }
  take(*std::exchange(stored_, std::nullopt));
}

void Certifier::take(const ledger::Certificate& certificate) {
  if (!store::is_newer(certificate.seal, held_) || certificate.seal.number < held_.number) return;
  held_ = certificate.seal;
  context_.note_governors(held_.governors);
  own_.note_certified(held_.number);
  own_.begin_with(held_.electorate);
  certificates_->add(certificate);
  context_.metrics.observe(Stage::certify, context_.now() - waiting_since_);
  wait_afresh();
  std::vector<SharedSealed> seals;
  for (; !unreleased_.empty() && unreleased_.front()->header.number <= held_.number;
       unreleased_.pop_front()) {
    unreleased_bytes_ -= ledger::size_of(seals.emplace_back(unreleased_.front())->files);
  }
  events_.certified(certificate, std::move(seals));
}

}  // namespace pledger::validator
