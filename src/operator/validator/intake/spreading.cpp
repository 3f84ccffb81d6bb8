#include "validator/intake/spreading.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

constexpr Duration kReminderGap = 200ms;  // And a round trip to the leader.
// Long after its callers were told `unknown`. Those who still care have sent it again.
constexpr Duration kPatience = 10s;

}  // namespace

Spreading::Spreading(Context& context, Cadence& cadence, Signing& signing, BodyExchange& exchange,
                     Courier& courier, const BodyStore& bodies, const Ordering& ordering,
                     Proposer& proposer, Settle settle)
    : context_(context),
      cadence_(cadence),
      signing_(signing),
      exchange_(exchange),
      courier_(courier),
      bodies_(bodies),
      ordering_(ordering),
      proposer_(proposer),
      settle_(std::move(settle)),
      batching_(context, cadence,
                {.grew = std::bind_front(&Signing::add, &signing),
                 .cut = std::bind_front(&Spreading::sign, this)}) {}

void Spreading::sign(Records last, std::vector<SubmissionKey> keys) {
  signing_.sign(std::move(last), [this, keys = std::move(keys), cut_at = context_.now()](
                                     const SignedBody& own) { spread(own, keys, cut_at); });
}

void Spreading::spread(const SignedBody& own, const std::vector<SubmissionKey>& keys,
                       Instant cut_at) {
  const Instant now = context_.now();
  context_.metrics.observe(Stage::check, now - cut_at);
  std::vector<SubmissionKey> admitted = settle_bad(*own.body, keys);
  if (admitted.empty()) return;
  spread_[own.id] = {own.body, std::move(admitted), cut_at, now, now};
  courier_.spread(own, ordering_.core().last().index);
}

// A proof that only a co-signer calls bad may fare better with the next one.
std::vector<SubmissionKey> Spreading::settle_bad(const Body& body,
                                                 const std::vector<SubmissionKey>& keys) {
  std::vector<SubmissionKey> admitted;
  for (size_t place = 0; place < keys.size(); ++place) {
    const auto objector = std::ranges::find_if(
        body.attestations, [&](const Attestation& one) { return is_named(one.bad, place); });
    if (objector == body.attestations.end()) {
      admitted.push_back(keys[place]);
    } else {
      settle_(keys[place],
              {objector->signer == context_.self() ? Answer::invalid : Answer::unknown});
    }
  }
  return admitted;
}

void Spreading::judged(const Judged& judged) {
  const auto found = spread_.extract(judged.body);
  if (!found) return;
  const Spread& spread = found.mapped();
  context_.metrics.observe(Stage::order, context_.now() - spread.sent_at);
  cadence_.batch_settled_after(context_.now() - spread.cut_at);
  const bool all_judged = judged.receipts.size() == spread.keys.size();
  for (size_t place = 0; place < spread.keys.size(); ++place) {
    settle_(spread.keys[place],
            all_judged ? Outcome{Answer::judged, judged.receipts[place]} : Outcome{});
  }
}

void Spreading::leader_changed() { remind_leader_of_those_before(Instant::max()); }

void Spreading::give_up(Instant fetched_at) { give_up_those_before(fetched_at); }

void Spreading::tick() {
  give_up_those_before(context_.now() - kPatience);
  const ValidatorId leader = ordering_.core().leader().value_or(context_.self());
  remind_leader_of_those_before(context_.now() - kReminderGap - 2 * context_.distances.queue() -
                                context_.distances.to(leader).value_or(0s));
}

void Spreading::remind_leader_of_those_before(Instant time) {
  const std::optional<ValidatorId> leader = ordering_.core().leader();
  if (!leader) return;
  Proposal proposal;
  for (auto& [id, spread] : spread_) {
    if (spread.reminded_at >= time || proposal.ids.size() == kMaxIdsInMessage) continue;
    spread.reminded_at = context_.now();
    if (!bodies_.holds(id)) exchange_.receive({context_.self()}, {id, spread.body});
    if (bodies_.is_loose(id)) proposal.ids.push_back(id);
  }
  if (proposal.ids.empty()) return;
  leader == context_.self() ? proposer_.receive(*leader, proposal)
                            : context_.send(*leader, proposal);
}

void Spreading::give_up_those_before(Instant time) {
  std::erase_if(spread_, [&](const auto& entry) {
    if (entry.second.sent_at >= time) return false;
    for (const SubmissionKey& key : entry.second.keys) settle_(key, {Answer::unknown});
    return true;
  });
}

}  // namespace pledger::validator
