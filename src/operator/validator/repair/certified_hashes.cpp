#include "validator/repair/certified_hashes.h"

#include <ranges>

namespace pledger::validator {
namespace {

constexpr ledger::SealNumber kHashesAhead = 4096;
// On a longer way back, it keeps one hash from each reply, and fetches the rest again later.
constexpr ledger::SealNumber kMostHashesKept = 1 << 16;
// A certificate is kept within one more stretch, so its headers fit in the same reply.
constexpr ledger::SealNumber kSealsForOneCertificate =
    kMaxHeadersInChain - store::CertificateStore::kSealsForOneKept;
constexpr Duration kLeastPatienceForChain = 250ms;
constexpr Duration kMostPatienceForChain = 4s;
constexpr Duration kLongestWaitInQueue = 2s;

}  // namespace

CertifiedHashes::CertifiedHashes(Context& context, StoredChain own, Task on_learned)
    : context_(context),
      own_(std::move(own)),
      on_learned_(std::move(on_learned)),
      patience_(kLeastPatienceForChain) {}

std::optional<ledger::SealHash> CertifiedHashes::find(ledger::SealNumber number) const {
  const auto found = known_.find(number);
  return found == known_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<ledger::Certificate> CertifiedHashes::certificate_of(
    ledger::SealNumber number) const {
  const auto found = certificates_.find(number);
  return found == certificates_.end() ? std::nullopt : std::optional(found->second);
}

void CertifiedHashes::want_from(ledger::SealNumber first) {
  // A snapshot waits for this, and peers' certificates of the first seals may all be outdated.
  if (!own_.later_hashes.empty()) newest_ = std::max(newest_, own_.later_hashes.rbegin()->first);
  // The way back from them must not lead over seals that this disk has dropped.
  if (first + 1 >= own_.archive->first() && !own_.later_hashes.empty()) {
    own_through_ = own_.later_hashes.rbegin()->first;
    known_.merge(std::exchange(own_.later_hashes, {}));
  }
  known_.erase(known_.begin(), known_.lower_bound(first));
  certificates_.erase(certificates_.begin(), certificates_.lower_bound(first));
  gap_ = std::max(gap_, first);
  while (known_.contains(gap_)) ++gap_;
  if (is_working_ || gap_ > first + kHashesAhead) return;
  const auto above = known_.lower_bound(gap_);
  if (above == known_.end()) {
    return ask({gap_, gap_ + kSealsForOneCertificate - 1, ChainWanted::Kind::certified});
  }
  // Nobody may have the headers back from that certificate, and a nearer one does as well.
  if (fruitless_asks_ % 2 == 1 && gap_ > own_through_) {
    return ask({gap_, gap_, ChainWanted::Kind::certified});
  }
  const ChainWanted headers{gap_ + 1, above->first};
  const bool may_be_here = headers.last <= own_.archive->last() && headers.last != unreadable_;
  may_be_here ? read_own(headers) : ask(headers);
}

void CertifiedHashes::ask(const ChainWanted& wanted) {
  // Each reply has all the headers again, so one that is only queued must not be asked for twice.
  // Until it has a first certificate, though, it has only the leader's word, which soon lapses.
  const bool may_be_queued = awaited_ && newest_ + 1 >= gap_ && context_.is_link_busy();
  if (context_.now() < ask_at_ + (may_be_queued ? kLongestWaitInQueue : 0s)) return;
  std::vector<ValidatorId> peers = context_.reachable_peers();
  if (peers.empty()) return;
  const auto is_silent = [this](ValidatorId peer) { return asked_.contains(peer); };
  if (!std::ranges::all_of(peers, is_silent)) std::erase_if(peers, is_silent);
  // Coded headers take time, but a certificate does not.
  if (awaited_ && wanted.kind == ChainWanted::Kind::headers) {
    patience_ = std::min(2 * patience_, kMostPatienceForChain);
  }
  ++fruitless_asks_;
  asked_.insert(awaited_.emplace(any_of(peers)));
  ask_at_ = context_.now() + patience_ + context_.distances.to(*awaited_).value_or(0s) +
            2 * context_.distances.queue();
  context_.send(*awaited_, wanted);
}

void CertifiedHashes::read_own(const ChainWanted& wanted) {
  is_working_ = true;
  offload(
      context_.threads.readers, context_.threads.loop,
      [archive = own_.archive, wanted] {
        return archive->headers_back(wanted.first_that_fits(wanted.last), wanted.last);
      },
      lifetime_.guard([this, wanted](const std::vector<ledger::SealHeader>& headers) {
        is_working_ = false;
        if (!follow(headers)) unreadable_ = wanted.last;
        on_learned_();
      }));
}

void CertifiedHashes::receive(ValidatorId from, const ledger::CertifiedChain& chain) {
  if (follow(chain.headers)) return on_learned_();
  if (asked_.erase(from) == 0) return;
  if (from == awaited_) {
    awaited_.reset();
    ask_at_ = {};
  }
  const ledger::SealVote& seal = chain.certificate.seal;
  const auto own = own_.certificates->newest();
  const bool is_outdated = own && seal.electorate < own->seal.electorate;
  const auto above = known_.lower_bound(gap_);
  const bool is_nearer =
      seal.number >= gap_ && (above == known_.end() || seal.number < above->first);
  if (!is_working_ && gap_ > own_through_ && is_nearer && !is_outdated) check(from, chain);
}

void CertifiedHashes::check(ValidatorId from, const ledger::CertifiedChain& chain) {
  is_working_ = true;
  offload(
      context_.threads.readers, context_.threads.loop,
      [set = context_.validators(), certificate = chain.certificate] {
        return check_past_certificate(*set, certificate);
      },
      lifetime_.guard([this, from, chain](const Result<>& holds) {
        is_working_ = false;
        if (!holds && holds.error().code == ledger::kLaterVoters) {
          return context_.send(from, SetNews{context_.validators()->version()});
        }
        if (!holds) return context_.refuse(from, holds.error());
        const ledger::SealVote& seal = chain.certificate.seal;
        newest_ = std::max(newest_, seal.number);
        known_.try_emplace(seal.number, seal.hash);
        if (known_[seal.number] == seal.hash) certificates_[seal.number] = chain.certificate;
        fruitless_asks_ = 0;
        follow(chain.headers);
        on_learned_();
      }));
}

// Says whether they told it anything.
bool CertifiedHashes::follow(const std::vector<ledger::SealHeader>& headers) {
  size_t learned = 0;
  for (const ledger::SealHeader& header : std::views::reverse(headers)) {
    if (header.number <= gap_ || known_.contains(header.number - 1)) continue;
    const auto known = known_.find(header.number);
    if (known == known_.end() || known->second != hash_of(header)) continue;
    if (learned++ > 0 && header.number > gap_ + kMostHashesKept) known_.erase(known);
    known_[header.number - 1] = header.previous;
  }
  if (learned == 0) return false;
  fruitless_asks_ = 0;
  awaited_.reset();
  ask_at_ = {};
  patience_ = kLeastPatienceForChain;
  return true;
}

}  // namespace pledger::validator
