#include "validator/commit/ack_routes.h"

namespace pledger::validator {
namespace {

constexpr Duration kAskForAcksGap = 1s;
constexpr Duration kAskForAcksLasts = 2500ms;
constexpr Duration kSameTime = 5ms;
constexpr Duration kLeastGain = 10ms;
constexpr Duration kSlowChecker = 50ms;
constexpr size_t kVotersForEachSpare = 20;

template <class Times>
Duration nth_least(Times times, size_t count) {
  std::ranges::nth_element(times, times.begin() + count - 1);
  return times[count - 1];
}

}  // namespace

void AckRoutes::tick() {
  const Instant now = context_.now();
  std::erase_if(listeners_, [&](const auto& one) { return now >= one.second.until; });
  const std::optional<ValidatorId> leader = core_.leader();
  if (!leader || leader == context_.self() || !context_.distances.is_serving(*leader)) return;
  if (std::exchange(asked_under_, leader) == leader && now < ask_at_) return;
  ask_at_ = now + kAskForAcksGap;
  ask(*leader);
}

// The first of the nearest, so that a whole region has the same one and few more messages are sent.
std::optional<ValidatorId> AckRoutes::choose_checker(ValidatorId leader) const {
  const Distances& distances = context_.distances;
  std::vector<ValidatorId> fit = core_.membership().voters;
  std::erase_if(fit, [&](ValidatorId id) {
    return id == context_.self() || id == leader || !distances.is_serving(id) ||
           distances.expected(id) > *distances.to(id) + kSlowChecker;
  });
  return fit.empty() ? std::nullopt : std::optional(distances.nearest(fit).front());
}

// A validator of release 0.6 acknowledges only to the leader.
std::optional<AckRoutes::Way> AckRoutes::quickest_way(ValidatorId leader, ValidatorId voter) const {
  const Distances& distances = context_.distances;
  const std::optional<Duration> from_leader = distances.between(leader, voter);
  if (!from_leader) return std::nullopt;
  const Way by_leader{*from_leader + *distances.to(leader) / 2, voter};
  if (!distances.is_serving(voter))
    return context_.transport.is_up_to_date(voter) ? std::nullopt : std::optional(by_leader);
  const Way direct{(*from_leader + *distances.to(voter)) / 2, voter, true};
  return direct.time + kSameTime < by_leader.time ? direct : by_leader;
}

void AckRoutes::ask(ValidatorId leader) {
  const Distances& distances = context_.distances;
  const order::NodeIds& voters = core_.membership().voters;
  const size_t majority = voters.size() / 2 + 1;
  const std::vector<ValidatorId> before = std::exchange(asked_, {});
  std::vector<Way> ways;
  std::vector<Duration> from_leader;
  for (const ValidatorId voter : voters) {
    const std::optional<Way> way = quickest_way(leader, voter);
    if (!way) continue;
    ways.push_back(*way);
    from_leader.push_back(*distances.between(leader, voter));
  }
  const std::optional<ValidatorId> checker = choose_checker(leader);
  if (!checker || ways.size() < majority) return;
  // Among equals it keeps those that it has, or in time all of them would be sending.
  std::ranges::stable_sort(ways, {}, [&](const Way& way) {
    return way.time - (std::ranges::count(before, way.voter) > 0 ? kSameTime / 2 : 0ms);
  });
  const Duration leaders_commit = nth_least(from_leader, majority);
  const Duration notice = leaders_commit + *distances.to(leader) / 2;
  if (ways[majority - 1].time + *distances.to(*checker) + kLeastGain > notice) return;

  // Its signature of a seal matters only if it is among the first to reach the leader.
  AcksWanted wanted{*checker, 0, *distances.to(leader) <= leaders_commit * 4 / 3};
  asked_ = {context_.self(), leader, *checker};
  ways.resize(std::min(ways.size(), majority + 1 + voters.size() / kVotersForEachSpare));
  for (size_t rank = 0; rank < ways.size() && ways[rank].time < notice; ++rank) {
    const Way& way = ways[rank];
    wanted.holders += !way.is_direct && rank < majority;
    if (way.is_direct && std::ranges::count(asked_, way.voter) == 0) asked_.push_back(way.voter);
  }
  for (const ValidatorId id : asked_)
    id == context_.self() ? receive(id, wanted) : context_.send(id, wanted);
}

void AckRoutes::receive(ValidatorId from, const AcksWanted& wanted) {
  if (core_.membership().has(wanted.checker))
    listeners_[from] = {wanted, context_.now() + kAskForAcksLasts};
}

void AckRoutes::logged(const order::Write& write) {
  if (listeners_.empty()) return;
  order::Index index = write.first;
  for (const order::Entry& entry : write.entries) {
    const Command command = command_of(entry.payload);
    std::map<ValidatorId, uint16_t> holders_for;
    if (const auto* bodies = std::get_if<OrderBodies>(&command)) {
      for (const BodyId& id : bodies->ids) {
        const auto origin = listeners_.find(bodies_.find(id)->origin());
        if (origin == listeners_.end()) continue;
        const AcksWanted& wanted = origin->second.wanted;
        holders_for[origin->first] = holders_for[wanted.checker] = wanted.holders;
      }
    } else {
      for (const auto& [id, listener] : listeners_) {
        if (listener.wanted.for_seals) holders_for[id] = listener.wanted.holders;
      }
    }
    for (const auto& [id, holders] : holders_for) core_.share_acks(id, index, holders);
    ++index;
  }
}

std::optional<ValidatorId> AckRoutes::checker_of(ValidatorId origin) const {
  const auto found = listeners_.find(origin);
  return found == listeners_.end() ? std::nullopt : std::optional(found->second.wanted.checker);
}

}  // namespace pledger::validator
