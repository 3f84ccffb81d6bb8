#include "validator/commit/proposer.h"

namespace pledger::validator {
namespace {

constexpr Duration kRetryDelay = 10ms;

}  // namespace

Proposer::Proposer(Context& context, Cadence& cadence, const BodyStore& bodies,
                   BodyExchange& exchange, Ordering& ordering, const Sealing& sealing)
    : context_(context),
      cadence_(cadence),
      bodies_(bodies),
      exchange_(exchange),
      ordering_(ordering),
      sealing_(sealing),
      alarm_(context.threads.loop, [this] { propose_if_due(context_.now()); }) {}

void Proposer::offer(const BodyId& id) {
  if (!ordering_.leads()) return;
  offered_.insert(id);
  alarm_.ring_by(due());
}

void Proposer::receive(ValidatorId from, const Proposal& proposal) {
  if (!ordering_.leads()) return;
  for (const BodyId& id : proposal.ids) {
    if (bodies_.is_named_only_through(id, committed_)) still_awaited_[id].insert(from);
    if (is_wanted(id)) offer(id);
  }
  exchange_.fetch(from, proposal.ids);
}

// A liar can send followers a body again once they have dropped its entry. They take it for a new
// one, so it is ordered once more, to no effect, before enough of them leave this leader.
bool Proposer::is_wanted(const BodyId& id) const {
  const auto awaited = still_awaited_.find(id);
  return bodies_.is_loose(id) ||
         (awaited != still_awaited_.end() && bodies_.holds(id) &&
          awaited->second.size() >= std::max<size_t>(context_.size() / 2, 2));
}

// A new leader already holds what its predecessor left unordered, so it waits for no reminder.
void Proposer::leader_changed() {
  offered_.clear();
  uncommitted_.clear();
  still_awaited_.clear();
  if (!ordering_.leads()) return;
  for (const BodyId& id : bodies_.loose()) offer(id);
}

void Proposer::committed(order::Index index) {
  committed_ = index;
  for (; !uncommitted_.empty() && uncommitted_.front().first <= index; uncommitted_.pop_front()) {
    const Duration latency = context_.now() - uncommitted_.front().second;
    cadence_.entry_committed_after(latency);
    context_.metrics.observe(Stage::commit, latency);
  }
}

void Proposer::progressed(const Progress& progress) {
  if (!progress.closed_seal) return;
  std::erase_if(still_awaited_, [&](const auto& one) { return !bodies_.holds(one.first); });
}

void Proposer::propose_if_due(Instant now) {
  if (offered_.empty() || !ordering_.leads()) return;
  if (now < due()) return alarm_.ring_by(due());
  std::erase_if(offered_, [&](const BodyId& id) { return !is_wanted(id); });
  if (offered_.empty()) return;
  const auto end = std::next(offered_.begin(), std::min(offered_.size(), kMaxIdsInMessage));
  if (propose({offered_.begin(), end}, now)) {
    offered_.erase(offered_.begin(), end);
  } else {
    retry_at_ = now + kRetryDelay;
  }
  if (!offered_.empty()) alarm_.ring_by(due());
}

bool Proposer::propose(const std::vector<BodyId>& ids, Instant now) {
  order::Core& core = ordering_.tell();
  // A new leader has heard no clock yet, and an act's expiry is judged by this time.
  const uint64_t time_ms = core.majority_time_ms(now);
  if (time_ms == 0 || !sealing_.lets_order_at(time_ms)) return false;
  const auto point = core.propose(encode_command(OrderBodies{ids, time_ms}));
  if (!point) return false;
  for (const BodyId& id : ids) {
    still_awaited_.erase(id);
    // Its origin then replays the entry while this leader does, and not after its mark has come.
    const ValidatorId origin = bodies_.find(id)->origin();
    if (!ordering_.ack_routes().checker_of(origin)) core.hurry(origin, point->index);
  }
  uncommitted_.emplace_back(point->index, now);
  return true;
}

Instant Proposer::due() const { return std::max(ordering_.core().next_broadcast(), retry_at_); }

}  // namespace pledger::validator
