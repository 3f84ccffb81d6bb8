#include "validator/proposer.h"

namespace pledger::validator {
namespace {

constexpr Duration kRetryDelay = 10ms;

}  // namespace

Proposer::Proposer(Context& context, const BodyStore& bodies, BodyExchange& exchange,
                   Ordering& ordering)
    : context_(context),
      bodies_(bodies),
      exchange_(exchange),
      ordering_(ordering),
      pace_(pace_of_entries(context)),
      alarm_(context.threads.loop, [this] { propose(); }) {}

void Proposer::offer(const BodyId& id) {
  if (!ordering_.leads()) return;
  offered_.insert(id);
  alarm_.ring_by(pace_.next());
}

void Proposer::receive(ValidatorId from, const Proposal& proposal) {
  if (!ordering_.leads()) return;
  for (const BodyId& id : proposal.ids) {
    if (bodies_.is_loose(id)) offer(id);
  }
  exchange_.fetch(from, proposal.ids);
}

// A new leader already holds what its predecessor left unordered, so it waits for no reminder.
void Proposer::leader_changed() {
  offered_.clear();
  uncommitted_.clear();
  if (!ordering_.leads()) return;
  for (const BodyId& id : bodies_.loose()) offer(id);
}

void Proposer::committed(order::Index index) {
  for (; !uncommitted_.empty() && uncommitted_.front().first <= index; uncommitted_.pop_front()) {
    const Duration latency = context_.now() - uncommitted_.front().second;
    pace_.finished_after(latency);
    context_.metrics.observe(Stage::commit, latency);
  }
}

void Proposer::propose() {
  std::erase_if(offered_, [&](const BodyId& id) { return !bodies_.is_loose(id); });
  if (offered_.empty() || !ordering_.leads()) return;
  const auto end = std::next(offered_.begin(), std::min(offered_.size(), kMaxIdsInMessage));
  const auto point = ordering_.tell().propose(encode_command(OrderBodies{{offered_.begin(), end}}));
  if (!point) return alarm_.ring_by(context_.now() + kRetryDelay);
  offered_.erase(offered_.begin(), end);
  uncommitted_.emplace_back(point->index, context_.now());
  pace_.started(context_.now());
  if (!offered_.empty()) alarm_.ring_by(pace_.next());
}

}  // namespace pledger::validator
