#include "validator/witness.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxMarks = 4096;
constexpr Duration kLate = 10ms;
constexpr Duration kStuck = 1s;

}  // namespace

Witness::Witness(Context& context, const Head& head, KnownLeader leader, Task on_advance)
    : context_(context),
      leader_(std::move(leader)),
      on_advance_(std::move(on_advance)),
      own_{{head.applied, {head.seal_hash.bytes}}},
      alarm_(context.threads.loop, [this] { ask_if_late(); }) {}

bool Witness::is_stuck() const {
  return !wanted_.empty() && context_.now() - wanted_.begin()->second > kStuck;
}

void Witness::want(order::Index index) {
  if (index <= through_ || !wanted_.try_emplace(index, context_.now()).second) return;
  if (leads()) ask();
  alarm_.ring_by(context_.now() + kLate);
}

void Witness::progressed(const Progress& progress) {
  // A fetched seal is a peer's own result, and follows from every seal before it.
  order::Index agreed = progress.absorbed ? progress.head.seal.closed_at.index : 0;
  if (context_.size() == 1) agreed = progress.head.applied;
  for (const auto& [mark, origins] : progress.marks) {
    own_[mark.index] = mark.hash;
    const auto early = early_.find(mark.index);
    if (early != early_.end() && early->second == mark.hash) agreed = mark.index;
    if (own_.size() > kMaxMarks) own_.erase(own_.begin());
  }
  early_.erase(early_.begin(), early_.upper_bound(progress.head.applied));
  if (leads()) volunteer(progress);
  std::erase_if(asked_, [&](const auto& asked) { return reply(asked.first, asked.second); });
  advance_to(agreed);
}

void Witness::volunteer(const Progress& progress) const {
  std::map<ValidatorId, Mark> newest;
  for (const auto& [mark, origins] : progress.marks) {
    if (!progress.seals.empty() && mark.index == progress.head.seal.closed_at.index) {
      context_.broadcast(mark);
      newest.clear();
    }
    for (const ValidatorId origin : origins) newest[origin] = mark;
  }
  newest.erase(context_.self());
  for (const auto& [origin, mark] : newest) context_.send(origin, mark);
}

void Witness::receive(ValidatorId from, const Mark& mark) {
  if (mark.index > own_.rbegin()->first) {
    early_[mark.index] = mark.hash;
    if (early_.size() > kMaxMarks) early_.erase(std::prev(early_.end()));
  } else if (mark.index > through_ && agrees(mark)) {
    if (from != leader_()) quickest_ = from;
    advance_to(mark.index);
  }
}

void Witness::receive(ValidatorId from, const MarkWanted& wanted) {
  if (!reply(from, wanted)) asked_[from] = wanted;
}

// A mark that it has skipped or forgotten is covered by a later one.
bool Witness::reply(ValidatorId to, const MarkWanted& wanted) const {
  const order::Index newest = own_.rbegin()->first;
  if (newest < wanted.first) return false;
  const auto& [index, hash] = *own_.lower_bound(std::min(wanted.last, newest));
  context_.send(to, Mark{index, hash});
  return true;
}

bool Witness::agrees(const Mark& mark) const {
  const auto own = own_.find(mark.index);
  return own != own_.end() && own->second == mark.hash;
}

void Witness::advance_to(order::Index index) {
  if (index <= through_) return;
  through_ = index;
  wanted_.erase(wanted_.begin(), wanted_.upper_bound(index));
  on_advance_();
}

void Witness::ask() {
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  if (peers.empty()) return;
  // If this validator has forgotten its own mark of the oldest, only a later one can be compared.
  const order::Index last = std::max(wanted_.rbegin()->first, own_.begin()->first);
  const MarkWanted wanted{std::max(wanted_.begin()->first, own_.begin()->first), last};
  const ValidatorId drawn = any_of(peers);
  context_.send(drawn, wanted);
  if (quickest_ && quickest_ != drawn) context_.send(*quickest_, wanted);
}

// The longer the wait, the less often it asks.
void Witness::ask_if_late() {
  if (wanted_.empty()) return;
  const Instant now = context_.now();
  const Duration waited = now - wanted_.begin()->second;
  if (waited < kLate) return alarm_.ring_by(now + kLate - waited);
  ask();
  alarm_.ring_by(now + std::clamp(waited / 4, kLate, 10 * kLate));
}

}  // namespace pledger::validator
