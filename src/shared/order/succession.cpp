#include "order/succession.h"

namespace pledger::order {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kLossesInARow = 4;
constexpr int kTimesQuicker = 3;
constexpr Duration kMargin = 25ms;
constexpr Duration kLongestTrial = 2s;
constexpr Duration kAfterLoss = 150ms;
constexpr Duration kAfterDraw = 400ms;
// If a leader was chosen for being quick and is slow from the start, leading itself is what slows
// it, and a successor would be as slow. So lost trials count against it only after it has gone
// kGoodSpell without one, or after kLongestProbation.
constexpr Duration kGoodSpell = 5s;
constexpr Duration kLongestProbation = 10min;

}  // namespace

Succession::Succession(Local& local, bool was_appointed, Instant now)
    : local_(local),
      next_trial_at_(now + kAfterDraw),
      lost_at_(now),
      probation_until_(was_appointed ? now + kLongestProbation : now) {}

void Succession::advance(bool is_slow, const Peers& peers, Instant now) {
  if (!local_.log.membership().has(rival_)) {
    losses_ = 0;
    rivals_.reset();
  }
  if (now - lost_at_ >= kGoodSpell) probation_until_ = std::min(probation_until_, now);
  if (own_ && ((own_->result() && rivals_) || now - began_at_ >= kLongestTrial)) end_trial(now);
  // Until the disk is written again, a trial would only count the same slow write once more.
  if (blamed_write_ && blamed_write_ == local_.log.settled_write(now)) return;
  if (!own_ && now >= next_trial_at_ && (is_slow || losses_ > 0)) begin_trial(peers, now);
}

void Succession::begin_trial(const Peers& peers, Instant now) {
  std::vector<NodeId> fit;
  for (const NodeId id : local_.log.all_voters()) {
    if (id != local_.config.self && peers.at(id).is_fit(local_, now)) fit.push_back(id);
  }
  if (fit.empty()) return;
  // A prime stride, since neighbours often share a site or a fault.
  constexpr uint64_t kStride = 1009;
  ++trials_;
  if (losses_ == 0) rival_ = fit[trials_ * kStride % fit.size()];
  began_at_ = now;
  rivals_.reset();
  local_.send(rival_, peers.at(rival_).nonce, Trial{trials_});
  own_.emplace(local_, trials_, now);
}

void Succession::end_trial(Instant now) {
  const bool is_lost =
      own_->result() && rivals_ && *own_->result() > kTimesQuicker * *rivals_ + kMargin;
  if (is_lost) lost_at_ = now;
  // The result also has the cost of waiting for a CPU, which is never quite zero.
  const bool is_lost_by_disk = is_lost && 2 * local_.log.sync_time(now) >= *own_->result();
  blamed_write_ = is_lost_by_disk ? local_.log.settled_write(now) : std::nullopt;
  losses_ = is_lost && now >= probation_until_ ? losses_ + 1 : 0;
  next_trial_at_ = began_at_ + (losses_ > 0 ? kAfterLoss : kAfterDraw);
  own_.reset();
}

void Succession::on_pong(const Sender& from, const Pong& pong, Instant now) {
  if (own_) own_->on_pong(from, pong, now);
}

void Succession::on_score(const Sender& from, const Score& score) {
  if (from.id == rival_ && score.trial == trials_) {
    rivals_ = std::chrono::microseconds(score.microseconds);
  }
}

std::optional<NodeId> Succession::successor() const {
  return losses_ >= kLossesInARow ? std::optional(rival_) : std::nullopt;
}

}  // namespace pledger::order
