#include "sim/validators.h"

#include "validator/messages.h"

namespace pledger::sim {
namespace {

constexpr Duration kLongestQueue = 2s;  // Of a slow link, which then drops messages.

// Mostly tiny, so that a few dozen seals reach compaction, checkpoints and merges.
validator::Policy draw_policy(World& world, size_t validators) {
  Dice& dice = world.dice;
  validator::Policy policy;
  if (world.has_light_wallets) policy.history.cached_rows = store::kMostCachedRows;
  if (ledger::is_coded_among(validators)) {
    policy.history.sizes = {.whole_bytes = dice.any_of({0U, 10'000U, 60'000U}),
                            .segment_bytes = dice.any_of({5'000U, 30'000U}),
                            .block_bytes = dice.any_of({64U, 4096U})};
    policy.history.spent_portion_bytes = dice.any_of({500, 100'000});
  }
  if (dice.one_in(8)) return policy;
  policy
      .longest_clock_doubt = {};  // Or a clock that jumps would seldom reach the other validators.
  policy.seals_in_log = dice.any_of({1, 2, 4, 12});
  policy.log_segment_bytes = dice.any_of({4'000, 20'000, 100'000});
  policy.disk_reserve_bytes = dice.any_of({0, 10'000});
  policy.sizes.segment_bytes = dice.any_of({10'000, 100'000});
  policy.sizes.checkpoint_seals = dice.any_of({4, 16, 64});
  policy.sizes.nullifiers.run_entries = dice.any_of({100, 1000});
  policy.sizes.nullifiers.filter_budget_bytes = dice.any_of({0, 600, 1 << 20});
  policy.order.max_in_flight = dice.any_of({4, 4096});
  // So little that bodies go by courier, even among a few validators at a low rate.
  if (dice.one_in(3)) policy.cores_for_overhead = policy.least_cores_for_overhead = 0.005;
  return policy;
}

bool is_snapshot_request(const Bytes& bytes) {
  static const Bytes kRequest = *validator::encode_message(validator::SnapshotWanted{});
  return bytes == kRequest;
}

}  // namespace

Validators::Validators(World& world)
    : Machines(world.founding.genesis,
               {world.founding.validators.begin(),
                world.founding.validators.begin() + world.founding.founders()},
               draw_policy(world, world.founding.founders())),
      world_(world),
      cuts_are_seen_(world.dice.one_in(2)),
      machines_(world.founding.validators.size()) {
  while (size() < machines_.size()) add_machine(world.founding.validators[size()]);
  present_ = all();
  heal();
  for (const ValidatorId id : all()) start(id);
}

Validators::~Validators() {
  for (const ValidatorId id : all()) {
    if (is_up(id)) machines_[id].process->kill();
  }
}

bool Validators::reaches(ValidatorId from, ValidatorId to) const {
  return !cuts_are_seen_ || (is_up(to) && !is_cut(from, to));
}

void Validators::start(ValidatorId id) {
  Machine& machine = machines_[id];
  if (is_up(id) || machine.is_kept_down) return;
  if (!can_start(id)) {
    if (std::exchange(machine.awaits_admission, true)) return;
    return world_.scheduler.after(world_.dice.up_to(1s), [this, id] {
      if (std::exchange(machines_[id].awaits_admission, false)) start(id);
    });
  }
  world_.trace("start v{}", id);
  Process& process = world_.start_process(fmt::format("v{}", id));
  const Duration* work = &machine.slowest_work;
  const Duration* sync = &machine.slowest_sync;
  const validator::Threads threads{.loop = process,
                                   .feed_loop = process,
                                   .helpers = process.add_pool(work),
                                   .verifiers = process.add_pool(work),
                                   .log = process.add_thread(sync, Process::Uses::disk),
                                   .replay = process.add_thread(work),
                                   .seals = process.add_thread(sync, Process::Uses::disk),
                                   .archive = process.add_thread(sync, Process::Uses::disk),
                                   .readers = process.add_pool(sync, Process::Uses::disk)};
  machine.process = &process;
  start_node(id, threads);
}

void Validators::keep_only(const ValidatorIds& voters) {
  for (const ValidatorId id : std::exchange(present_, voters)) {
    if (std::ranges::count(voters, id) == 0) stop(id, false);
  }
}

void Validators::stop(ValidatorId id, bool cuts_power) {
  machines_[id].awaits_admission = false;
  if (is_up(id)) {
    world_.trace("{} v{}", cuts_power ? "cut the power of" : "kill", id);
    machines_[id].process->kill();
    stop_node(id);
  }
  if (cuts_power) return disk(id).cut_power(world_.dice.next());
  for (const ValidatorId peer : all()) {
    if (is_up(peer))
      machines_[peer].process->post([this, peer, id] { node(peer).connection_closed(id); });
  }
}

void Validators::send(ValidatorId from, ValidatorId to, validator::SharedBytes message) {
  intercept ? intercept(from, to, std::move(message)) : transmit(from, to, std::move(message));
}

void Validators::transmit(ValidatorId from, ValidatorId to, validator::SharedBytes message) {
  if (message != last_scanned_) world_.leaks.scan_bytes(*message, "a message between validators");
  last_scanned_ = message;
  world_.report[Count::snapshots] += is_snapshot_request(*message);
  if (is_cut(from, to)) return;
  Machine& receiver = machines_[to];
  if (!receiver.link_bytes_per_second) return carry(from, to, std::move(message));
  const Duration wait = std::max(receiver.link_busy_until - world_.now(), Duration{});
  if (wait > kLongestQueue) return;
  const Duration delay = wait + Duration(1s) * message->size() / *receiver.link_bytes_per_second;
  receiver.link_busy_until = world_.now() + delay;
  world_.scheduler.after(delay + receiver.link_delay, [=, this] { carry(from, to, message); });
}

void Validators::carry(ValidatorId from, ValidatorId to, validator::SharedBytes message) {
  auto read = [this, from, to, message = std::move(message)] { node(to).receive(from, *message); };
  const Distances& distances = world_.distances;
  const Duration way = distances.between(distances.of_validator(from), distances.of_validator(to));
  world_.carry(world_.between_validators.over(way),
               [this, from, to, read = std::move(read)]() mutable {
                 if (!is_cut(from, to) && is_up(to)) machines_[to].process->post(std::move(read));
               });
}

std::string Validators::describe() const {
  std::string text;
  for (const ValidatorId id : present()) {
    if (!is_up(id)) continue;
    const validator::Status status = this->status(id);
    text += fmt::format(
        "\n  v{} ready {} trusted {} role {} term {} log {}/{}/{} seal {} coded {} lacks {} "
        "voters {} set {} {}{}",
        id, status.ready, status.trusted(), int(status.order.role), status.order.term,
        status.order.base, status.order.commit, status.order.last, status.seal,
        status.history.coded_through, status.history.shards_missing,
        fmt::join(status.order.membership.all(), ","), status.validators->version(),
        status.change.value_or(""), status.problem.value_or(""));
  }
  return text;
}

void Validators::cut(const ValidatorIds& from, const ValidatorIds& to) {
  world_.trace("cut {} off from {}", fmt::join(from, ","), fmt::join(to, ","));
  for (const ValidatorId sender : from) {
    for (const ValidatorId receiver : to) cuts_[sender * size() + receiver] = true;
  }
}

void Validators::split(const ValidatorIds& side) {
  ValidatorIds rest = all();
  for (const ValidatorId id : side) std::erase(rest, id);
  cut(side, rest);
  cut(rest, side);
  for (const ValidatorIds& part : {side, rest}) {
    const auto has_majority_of = [&](const ValidatorIds& voters) {
      const auto is_voter = [&](ValidatorId id) { return std::ranges::binary_search(voters, id); };
      return ledger::is_majority(std::ranges::count_if(part, is_voter), voters.size());
    };
    if (std::ranges::any_of(world_.founding.voter_sets, has_majority_of)) continue;
    for (const ValidatorId id : part) {
      minority_since_[id] = minority_since_[id].value_or(world_.now());
    }
  }
}

void Validators::heal() {
  world_.trace("heal");
  cuts_.assign(size_t{size()} * size(), false);
  minority_since_.assign(size(), std::nullopt);
}

}  // namespace pledger::sim
