#include "validator/commit/cross_check.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxMarks = 4096;
constexpr Duration kLate = 10ms;
constexpr Duration kStuck = 1s;

}  // namespace

CrossCheck::CrossCheck(Context& context, const Head& head, const AckRoutes& routes,
                       KnownLeader leader, Task on_advance)
    : context_(context),
      routes_(routes),
      leader_(std::move(leader)),
      on_advance_(std::move(on_advance)),
      own_{{head.applied, {head.applied, {head.seal_hash.bytes}, ReplayHash{}}}},
      alarm_(context.threads.loop, [this] { ask_if_late(); }) {}

bool CrossCheck::is_stuck() const {
  const Duration waited = wanted_.empty() ? 0s : context_.now() - wanted_.begin()->second;
  return waited > kStuck && waited > kStuck + 2 * context_.round_trip();
}

void CrossCheck::want(order::Index index) {
  if (index <= through_ || !wanted_.try_emplace(index, context_.now()).second) return;
  if (leads()) ask();
  alarm_.ring_by(context_.now() + kLate);
}

void CrossCheck::progressed(const Progress& progress) {
  for (const auto& [mark, origins] : progress.marks) {
    own_[mark.index] = mark;
    if (own_.size() > kMaxMarks) own_.erase(own_.begin());
  }
  volunteer(progress);
  std::erase_if(asked_, [&](const auto& asked) { return reply(asked.first, asked.second); });
  if (context_.size() == 1) return advance_to(progress.head.applied);
  // A fetched seal is certified, and follows from every seal before it.
  if (progress.absorbed) {
    uncompared_through_ = std::max(uncompared_through_, progress.head.seal.closed_at.index);
    advance_to(progress.head.seal.closed_at.index);
  }
  while (!early_.empty() && early_.begin()->first <= progress.head.applied) {
    compare(early_.extract(early_.begin()).mapped());
  }
}

// A difference is followed up even if no answer waits, since one that was misled may make no seal.
void CrossCheck::compare(const Mark& mark) {
  if (mark.index <= through_ || !own_.contains(mark.index)) return;
  agrees(mark) ? accept(mark) : want(mark.index);
}

void CrossCheck::volunteer(const Progress& progress) const {
  std::map<ValidatorId, Mark> newest;
  const auto send_newest = [&] {
    newest.erase(context_.self());
    for (const auto& [origin, mark] : std::exchange(newest, {})) context_.send(origin, mark);
  };
  for (const auto& [mark, origins] : progress.marks) {
    if (mark.before_seal && leads()) {
      context_.broadcast(mark);
      newest.clear();
    }
    if (mark.before_seal) send_newest();  // A later mark would not vouch for their receipts.
    for (const ValidatorId origin : origins) {
      const std::optional<ValidatorId> checker = routes_.checker_of(origin);
      if ((checker ? checker : leader_()) == context_.self()) newest[origin] = mark;
    }
  }
  send_newest();
}

void CrossCheck::receive(ValidatorId from, const Mark& mark) {
  if (mark.index > own_.rbegin()->first) {
    early_[mark.index] = mark;
    if (early_.size() > kMaxMarks) early_.erase(std::prev(early_.end()));
  } else {
    if (from != leader_() && mark.index > through_ && agrees(mark)) quickest_ = from;
    compare(mark);
  }
}

void CrossCheck::receive(ValidatorId from, const MarkWanted& wanted) {
  if (!reply(from, wanted)) asked_[from] = wanted;
}

// A mark that it has skipped or forgotten is covered by a later one.
bool CrossCheck::reply(ValidatorId to, const MarkWanted& wanted) const {
  const order::Index newest = own_.rbegin()->first;
  if (newest < wanted.first) return false;
  context_.send(to, own_.lower_bound(std::min(wanted.last, newest))->second);
  return true;
}

bool CrossCheck::agrees(const Mark& mark) const {
  const auto own = own_.find(mark.index);
  return own != own_.end() && own->second.hash == mark.hash;
}

// The first entry from `first` on that closed a seal, or `last` if that is sooner.
order::Index CrossCheck::end_of_seal(order::Index first, order::Index last) const {
  for (auto own = own_.lower_bound(first); own != own_.end() && own->first < last; ++own) {
    if (own->second.before_seal) return own->first;
  }
  return last;
}

// A mark says nothing of the receipts before the seal that it follows.
void CrossCheck::accept(const Mark& mark) {
  order::Index uncompared = own_.begin()->first;
  for (auto own = own_.upper_bound(through_); own->first < mark.index; ++own) {
    if (own->second.before_seal) uncompared = own->first;
  }
  if (mark.before_seal != own_.at(mark.index).before_seal) uncompared = mark.index;
  uncompared_through_ = std::max(uncompared_through_, uncompared);
  advance_to(mark.index);
  // A request for hashes ends at a seal, so ask again for the next one.
  if (mark.before_seal && leads() && !wanted_.empty()) ask();
}

void CrossCheck::advance_to(order::Index index) {
  if (index <= through_) return;
  through_ = index;
  wanted_.erase(wanted_.begin(), wanted_.upper_bound(index));
  on_advance_();
}

void CrossCheck::ask() {
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  if (peers.empty()) return;
  // If this validator has forgotten its own mark of the oldest, only a later one can be compared.
  const order::Index last = std::max(wanted_.rbegin()->first, own_.begin()->first);
  const order::Index first = std::max(wanted_.begin()->first, own_.begin()->first);
  const MarkWanted wanted{first, end_of_seal(first, last)};
  const bool stays_near = context_.now() - wanted_.begin()->second < 10 * kLate;
  const ValidatorId drawn = any_of(stays_near ? context_.distances.nearest(peers) : peers);
  context_.send(drawn, wanted);
  const std::optional<ValidatorId> checker = routes_.checker_of(context_.self());
  const std::optional<ValidatorId> likeliest = checker ? checker : quickest_;
  if (likeliest && likeliest != drawn) context_.send(*likeliest, wanted);
}

// The longer the wait, the less often it asks.
void CrossCheck::ask_if_late() {
  const Instant now = context_.now();
  if (wanted_.empty()) return;
  const Duration waited = now - wanted_.begin()->second;
  if (waited < kLate) return alarm_.ring_by(now + kLate - waited);
  ask();
  alarm_.ring_by(now + std::clamp(waited / 4, kLate, 10 * kLate));
}

}  // namespace pledger::validator
