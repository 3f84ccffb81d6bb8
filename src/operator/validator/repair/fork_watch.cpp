#include "validator/repair/fork_watch.h"

#include <spdlog/spdlog.h>

#include "store/names.h"
#include "validator/commit/replay.h"

namespace pledger::validator {
namespace {

constexpr Duration kCompareGap = 500ms;
// While its own seals are being certified, a majority is with it.
constexpr Duration kCompareGapAmongMajority = 5s;
constexpr Duration kMajorityLasts = 1500ms;

// This disk's side, if its seal of that number is not the one in `theirs`.
std::optional<ledger::CertifiedChain> differing_side(const StoredChain& stored,
                                                     const ledger::CertifiedChain& theirs,
                                                     ledger::SealNumber number) {
  const std::optional<ledger::SealHash> hash = hash_in(theirs, number);
  if (!hash || number == 0) return std::nullopt;
  ledger::CertifiedChain own = stored.read({number, number, ChainWanted::Kind::certified});
  if (const auto certified = hash_in(own, number)) {
    return certified == hash ? std::nullopt : std::optional(std::move(own));
  }
  const auto unchecked = stored.archive->headers_back(number, number);
  if (unchecked.empty() || hash_of(unchecked.front()) == hash) return std::nullopt;
  const auto header = stored.archive->header(number);
  if (!header || hash_of(*header) == hash) return std::nullopt;
  return ledger::CertifiedChain{{{.number = number, .hash = hash_of(*header)}}, {*header}};
}

// Voters who were replaced before this disk's newest certificate halt nothing, since their keys may
// have leaked. Signatures are checked only once there is a difference.
std::optional<ledger::Rivals> find_rivals(const StoredChain& stored,
                                          const ledger::ValidatorSet& set,
                                          const ledger::CertifiedChain& theirs) {
  const ledger::SealVote& seal = theirs.certificate.seal;
  const ledger::SealVote held = stored.certificates->newest().value_or(ledger::Certificate{}).seal;
  if (seal.electorate < held.electorate || seal.electorate.epoch < electorate_of(set).epoch) {
    return std::nullopt;
  }
  for (const ledger::SealNumber reach : {held.number, stored.archive->last()}) {
    const ledger::SealNumber number = std::min(reach, seal.number);
    if (auto own = differing_side(stored, theirs, number)) {
      if (!check_past_certificate(set, theirs.certificate)) return std::nullopt;
      return ledger::Rivals{number, std::move(*own), theirs};
    }
  }
  return std::nullopt;
}

}  // namespace

ForkWatch::ForkWatch(Context& context, const StoredChain& stored, Callback<const Error&> on_fork)
    : context_(context),
      stored_(stored),
      on_fork_(std::move(on_fork)),
      ticker_(context.threads.loop, [this] { tick(); }) {
  context.threads.loop.post([this] { ticker_.ring_by(context_.now() + kCompareGap); });
}

ForkWatch::Finding ForkWatch::judged(const ledger::ValidatorSet& set, ledger::Rivals rivals) {
  auto both = check_rivals(set, rivals);
  return {std::move(rivals), both ? std::optional(std::move(*both)) : std::nullopt};
}

std::optional<Error> ForkWatch::recall(const std::optional<ledger::Rivals>& saved) {
  const ledger::ValidatorSet& set = *context_.validators();
  if (!saved || saved->other.certificate.seal.electorate.epoch < electorate_of(set).epoch) {
    return std::nullopt;
  }
  finding_ = judged(set, *saved);
  return error();
}

void ForkWatch::tick() {
  ticker_.ring_by(context_.now() + kCompareGap);
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  if (!stored_.archive || peers.empty()) return;
  if (is_proven()) {
    context_.send(any_of(peers), ChainCopy{finding_->rivals.one});
    return context_.send(any_of(peers), ChainCopy{finding_->rivals.other});
  }
  const ledger::SealNumber last = stored_.archive->last();
  const auto held = stored_.certificates->newest();
  const Instant now = context_.now();
  if (held &&
      std::exchange(certified_, held->seal.number).value_or(UINT64_MAX) < held->seal.number) {
    among_majority_until_ = now + kMajorityLasts;
  }
  if (now < among_majority_until_ && now - asked_at_ < kCompareGapAmongMajority) return;
  asked_at_ = now;
  context_.send(any_of(peers),
                ChainWanted{held ? std::min(held->seal.number, last) : last, last, kind_});
}

void ForkWatch::receive(ValidatorId from, const ledger::CertifiedChain& chain) {
  if (!stored_.archive || is_proven() || chain.certificate.seal.number == 0 ||
      !comparing_.insert(from).second) {
    return;
  }
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = stored_, set = context_.validators(), chain] {
        auto rivals = find_rivals(stored, *set, chain);
        return rivals ? std::optional(judged(*set, std::move(*rivals))) : std::nullopt;
      },
      [this, from](std::optional<Finding> finding) {
        comparing_.erase(from);
        if (finding && !is_proven() && (!finding_ || finding->signed_both)) {
          found(std::move(*finding));
        }
      });
}

void ForkWatch::found(Finding finding) {
  finding_ = std::move(finding);
  context_.threads.seals.run([&disk = context_.disk, bytes = encode_rivals(finding_->rivals)] {
    const Result<> saved = store::replace_whole(disk, store::kRivalsName, bytes);
    if (!saved) spdlog::error("cannot save the rival certificates: {}", saved.error().message);
  });
  on_fork_(error());
}

Error ForkWatch::error() const {
  const Finding& finding = finding_.value();
  if (!finding.signed_both) {
    return {kDiverged, fmt::format("a majority has certified another seal {} than this validator "
                                   "made",
                                   finding.rivals.number)};
  }
  std::vector<std::string_view> names;
  for (const ValidatorId id : *finding.signed_both) {
    names.push_back(context_.validators()->ever()[id].info.name);
  }
  if (names.empty()) names = {"an audit of both sides can tell who"};
  return {kDiverged, fmt::format("the ledger has forked: seal {} has two certificates, and {} "
                                 "signed both",
                                 finding.rivals.number, fmt::join(names, ", "))};
}

}  // namespace pledger::validator
