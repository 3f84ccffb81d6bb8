#include "validator/repair/seal_sources.h"

#include "validator/batches/regions.h"

namespace pledger::validator {
namespace {

constexpr Duration kNewsGap = 250ms;
constexpr Duration kNewsLasts = 4 * kNewsGap;
// One that is further behind than this is not waited for.
constexpr ledger::SealNumber kSealsOfHeadStart = 64;
constexpr Duration kReviewGap = 3s;
constexpr ledger::SealNumber kLeastSealsInReview =
    12;  // As many as a busy ledger closes meanwhile.
constexpr Duration kAloneFor = 4 * kReviewGap;

}  // namespace

bool SealSources::is_far(ValidatorId peer) const {
  return context_.distances.to(peer) > width_of_region(context_);
}

void SealSources::tick(bool is_behind) {
  const Instant now = context_.now();
  if (!is_behind && !review_at_) return;
  if (!review_at_ || told_ != head_.number) gained_at_ = now;
  if (context_.distances.are_links_full()) links_full_until_ = now + 2 * kReviewGap;
  if (!is_behind || told_ != head_.number || now >= tell_at_) {
    told_ = head_.number;
    tell_at_ = now + kNewsGap;
    const Duration width = width_of_region(context_);
    for (const ValidatorId peer : context_.reachable_peers()) {
      if (context_.distances.to(peer) <= width)
        context_.send(peer, CatchingUp{is_behind ? std::optional(told_) : std::nullopt});
    }
  }
  if (!is_behind) return review_at_.reset();
  if (review_at_ && now < *review_at_) return;
  const bool gains_little = review_at_ && head_.number < head_at_review_ + kLeastSealsInReview;
  // On a full link, a second fetch from abroad would only take its share from the first.
  const bool waits_for_link = now < links_full_until_ && now < gained_at_ + kAloneFor;
  if (gains_little && now >= alone_until_ && !waits_for_link) alone_until_ = now + kAloneFor;
  head_at_review_ = head_.number;
  review_at_ = now + kReviewGap;
}

void SealSources::receive(ValidatorId from, const CatchingUp& news) {
  neighbours_[from] = news.head ? Neighbour{*news.head, context_.now() + kNewsLasts} : Neighbour{};
}

std::optional<ledger::SealNumber> SealSources::head_if_behind(ValidatorId peer) const {
  const Neighbour& one = neighbours_[peer];
  return context_.now() < one.behind_until ? std::optional(one.head) : std::nullopt;
}

// None for the root, and none while there is nothing to save or enough neighbours to go round.
std::optional<ValidatorId> SealSources::parent() const {
  const Duration width = width_of_region(context_);
  std::vector<ValidatorId> before;
  size_t behind = 0;
  size_t current = 0;
  bool has_far_peers = false;
  for (const ValidatorId peer : context_.validators()->members()) {
    if (peer == context_.self()) continue;
    if (context_.distances.to(peer).value_or(Duration::max()) > width) {
      has_far_peers = has_far_peers || context_.transport.reaches(peer);
    } else if (const std::optional<ledger::SealNumber> head = head_if_behind(peer)) {
      ++behind;
      if (peer < context_.self() && *head + kSealsOfHeadStart > head_.number)
        before.push_back(peer);
    } else {
      ++current;
    }
  }
  if (!has_far_peers || before.empty() || current >= behind) return std::nullopt;
  return before[(before.size() - 1) / 2];
}

std::vector<ValidatorId> SealSources::best_for(ledger::SealNumber seal,
                                               std::vector<ValidatorId> peers) const {
  if (context_.now() < alone_until_) return peers;
  std::vector<ValidatorId> holders = peers;
  std::erase_if(holders,
                [&](ValidatorId peer) { return head_if_behind(peer).value_or(seal) < seal; });
  if (const std::optional<ValidatorId> only = parent()) {
    std::erase_if(holders, [&](ValidatorId peer) { return peer != only; });
    return holders;
  }
  // Only a peer's answer shows that nobody has more, and so ends the catching up.
  return holders.empty() ? peers : in_nearest_region(context_, std::move(holders));
}

}  // namespace pledger::validator
