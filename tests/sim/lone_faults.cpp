#include "sim/lone_faults.h"

#include <algorithm>

#include "ledger/sample.h"
#include "sim/old_format.h"
#include "store/names.h"

namespace pledger::sim {
namespace {

constexpr size_t kLoneCalls = 12;
constexpr Duration kLoneCallGap = 1s;
constexpr Duration kServedWithin = 10s;
constexpr Duration kLeadMovesWithin = 1s;

}  // namespace

LoneFaults::LoneFaults(World& world, Validators& validators, Relays& relays,
                       const ledger::Footing& anchor)
    : world_(world),
      dice_(world.dice),
      validators_(validators),
      anchor_(anchor),
      most_victims_((validators.present().size() - 1) / 2),
      process_(world.start_process("lone")),
      transport_(relays.connect(process_)),
      client_(process_, *transport_,
              std::make_shared<wallet::KnownValidators>(
                  world.founding.id, validators.status(validators.present().front()).validators)) {}

void LoneFaults::try_one() {
  static constexpr std::array kAll{&LoneFaults::hang_disks, &LoneFaults::hang_the_next_leaders_disk,
                                   &LoneFaults::ruin_sectors, &LoneFaults::impoverish_links};
  if (most_victims_ == 0) return;
  ++world_.report[Count::faults];
  (this->*dice_.pick(kAll))();
}

ValidatorIds LoneFaults::minority() {
  const ValidatorId anyone = dice_.pick(validators_.present());
  std::set chosen{dice_.one_in(2) ? validators_.newest_leader().value_or(anyone) : anyone};
  for (const size_t count = 1 + dice_.below(most_victims_); chosen.size() < count;) {
    chosen.insert(dice_.pick(validators_.present()));
  }
  return {chosen.begin(), chosen.end()};
}

void LoneFaults::hang_disks() {
  const ValidatorIds victims = minority();
  world_.trace("hang the disks of {}", fmt::join(victims, ","));
  for (const ValidatorId id : victims) validators_[id].process->set_disk_hung(true);
  require_service("disks hang");
  require_true_status(victims);
}

// It has the first turn in the election that follows, and at a distance it wins every vote.
void LoneFaults::hang_the_next_leaders_disk() {
  const ValidatorIds& present = validators_.present();
  const ValidatorId leader = validators_.newest_leader().value_or(present.front());
  const auto next = std::ranges::upper_bound(present, leader);
  const ValidatorId heir = next == present.end() ? present.front() : *next;
  world_.trace("hang the disk of v{}, and pause v{}", heir, leader);
  world_.between_validators.delay = 10ms;
  validators_[heir].process->set_disk_hung(true);
  Process& paused = *validators_[leader].process;
  paused.pause();
  world_.scheduler.after(1s, [&paused] { paused.resume(); });
  require_service("the next leader's disk hangs");
  require_true_status({heir});
}

void LoneFaults::ruin_sectors() {
  // Damage from the storm may still be unnoticed, so no second disk is harmed.
  const auto is_damaged = [&](ValidatorId id) { return validators_[id].has_damaged_seals; };
  const auto damaged = std::ranges::find_if(validators_.present(), is_damaged);
  const ValidatorId id = damaged != validators_.present().end() ? *damaged : minority().front();
  validators_.stop(id, false);
  store::MemoryFileSystem& disk = validators_.disk(id);
  for (const std::string_view prefix : {store::kIndexPrefix, ""}) {
    const std::vector<std::string> names = disk.list(prefix).value();
    if (names.empty() || dice_.one_in(4)) continue;
    const std::string& name = prefix.empty() ? dice_.pick(names) : names.back();
    world_.trace("ruin a sector of {} at v{}", name, id);
    disk.ruin_first_sector(name);
  }
  validators_.start(id);
  require_service("a disk has bad sectors");
  require_true_status({});
}

void LoneFaults::impoverish_links() {
  for (const ValidatorId id : minority()) {
    world_.trace("impoverish the link to v{}", id);
    validators_[id].link_bytes_per_second = dice_.any_of({5'000, 20'000, 200'000});
    validators_[id].link_delay = dice_.any_of<Duration>({20ms, 100ms, 400ms});
  }
  require_service("links are poor");
}

void LoneFaults::require_service(std::string_view fault) {
  for (size_t call = 0; call < kLoneCalls; ++call) {
    ledger::Statement statement =
        ledger::sample::transaction(call + 1, anchor_, {}, anchor_.format).statement;
    statement.contract = pool::contract();
    client_.submit(with_proof(world_.founding.id, statement), [this](const protocol::Reply& reply) {
      answers_ += reply.receipt.verdict == ledger::Verdict::committed;
    });
    const Duration end = world_.now() + kServedWithin;
    while (world_.scheduler.run_for(kLoneCallGap) && answers_ == call && world_.now() < end) {
    }
    if (answers_ > call) continue;
    return world_.report.require(false, Promise::majority_serves,
                                 fmt::format("nothing commits while {}", fault));
  }
}

// A new leader knows no margin until it has heard from the others. So just after a move of the lead
// the status may give less than the margin, and never more.
void LoneFaults::require_true_status(const ValidatorIds& hung) {
  const Duration moved_by = world_.lead_moved_at.value_or(-kLeadMovesWithin) + kLeadMovesWithin;
  while (world_.now() < moved_by) {
    require_status(hung, false);
    if (!world_.scheduler.run_for(10ms)) break;
  }
  require_status(hung, true);
}

void LoneFaults::require_status(const ValidatorIds& hung, bool knows_margin) {
  for (const ValidatorId id : validators_.present()) {
    const validator::Status status = validators_.status(id);
    const bool is_hung = std::ranges::count(hung, id) > 0;
    const size_t margin = most_victims_ - hung.size();
    world_.report.require(is_hung || status.ready, Promise::majority_serves,
                          fmt::format("v{} is not ready: {}", id, status.problem.value_or("")));
    const bool is_true =
        knows_margin ? status.order.may_fail == margin : status.order.may_fail <= margin;
    world_.report.require(
        is_hung ? !status.ready : is_true, Promise::health_is_true,
        fmt::format("v{} says ready {} and may fail {}, while the disks of [{}] hang", id,
                    status.ready, status.order.may_fail, fmt::join(hung, ",")));
  }
}

}  // namespace pledger::sim
