#include "validator/batches/courier.h"

#include <random>

namespace pledger::validator {
namespace {

// Past this, a body is only held, as if its origin had sent it to this validator alone.
constexpr size_t kMaxWaiting = 256;

}  // namespace

Courier::Courier(Context& context, const Cadence& cadence, Spreader& spreader,
                 const BodyStore& bodies, BodyExchange& exchange, KnownLeader leader)
    : context_(context),
      cadence_(cadence),
      spreader_(spreader),
      bodies_(bodies),
      exchange_(exchange),
      leader_(std::move(leader)),
      alarm_(context.threads.loop, [this] { deliver(); }) {}

void Courier::spread(const SignedBody& own, order::Index last) {
  const auto courier = cadence_.couriers() > 0 ? whose_turn(last) : std::nullopt;
  if (!courier) {
    spreader_.spread({&own, 1}, Spreader::Leader::first);
    return exchange_.receive({context_.self()}, {own.id, own.body});
  }
  context_.metrics.bodies_handed_over.Increment();
  if (courier == context_.self()) return receive(*courier, own);
  spreader_.note_handed_over(own.id, *courier);
  context_.send(*courier, own);
}

// It passes over the leader, which is busy enough, and those that are far or silent. So each site
// has couriers of its own. Every origin makes the same draws, and those that still choose
// differently only cost some more packets. Trying the next id in place of a new draw would give one
// validator the turns of all the far ones before it.
std::optional<ValidatorId> Courier::whose_turn(order::Index last) const {
  const ledger::ValidatorIds& members = context_.validators()->members();
  std::minstd_rand draw(last * members.size() + context_.self() % cadence_.couriers());
  draw.discard(1);  // The first is a plain multiple of the seed.
  for (size_t tries = 0; tries < members.size(); ++tries) {
    const ValidatorId id = members[draw() % members.size()];
    if (id == leader_() || context_.phase_of(id) != ledger::Phase::voting) continue;
    if (id == context_.self()) return id;
    if (context_.transport.reaches(id) &&
        context_.distances.expected(id) < cadence_.longest_detour()) {
      return id;
    }
  }
  return std::nullopt;
}

void Courier::receive(ValidatorId from, SignedBody body) {
  exchange_.receive({from, from == leader_()}, body.copy_for(context_.self()));
  if (waiting_.size() < kMaxWaiting) waiting_.push_back(std::move(body));
  alarm_.ring_by(context_.now() + cadence_.courier_wait());
}

// The leader comes last. Otherwise a courier that stalls halfway would hold up every later entry,
// until the rest had fetched its bodies.
void Courier::deliver() {
  std::vector<SignedBody> checked;
  for (SignedBody& one : std::exchange(waiting_, {})) {
    // The copy that was checked, since the one that came with this id may be another.
    if (SharedBody body = bodies_.find(one.id)) {
      checked.push_back({one.id, std::move(body), std::move(one.tags)});
    } else if (exchange_.is_checking(one.id)) {
      waiting_.push_back(std::move(one));
    }
  }
  spreader_.spread(checked, Spreader::Leader::last);
  if (!waiting_.empty()) alarm_.ring_by(context_.now() + cadence_.courier_wait());
}

}  // namespace pledger::validator
