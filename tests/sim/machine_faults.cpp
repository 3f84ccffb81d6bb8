// The faults of validators' processes and disks.
#include "sim/faults.h"
#include "store/identity.h"
#include "store/log.h"
#include "store/names.h"

namespace pledger::sim {
namespace {

constexpr uint64_t kAmpleBytes = uint64_t{1} << 40;

}  // namespace

void Faults::take_down(ValidatorId id, bool cuts_power) {
  validators_.stop(id, cuts_power);
  undo_later([this, id] { validators_.start(id); });
}

void Faults::crash() {
  const bool cuts_power = dice_.one_in(2);
  for (const ValidatorId id : victims(validators_.size() / 2)) take_down(id, cuts_power);
}

// Tasks are atomic here, so it takes a failing disk to stop one between its writes.
void Faults::crash_while_writing() {
  const ValidatorId id = victim();
  world_.trace("the disk of v{} is failing", id);
  validators_.disk(id).fail_after(dice_.below(12));
  undo_later([this, id] { take_down(id, true); });
}

void Faults::crash_everyone() {
  const bool cuts_power = !dice_.one_in(4);
  for (const ValidatorId id : validators_.all()) validators_.stop(id, cuts_power);
  const Duration longest = outage();
  for (const ValidatorId id : validators_.all()) {
    undos_.after(dice_.up_to(longest), [this, id] { validators_.start(id); });
  }
}

void Faults::pause() {
  for (const ValidatorId id : victims(validators_.size() / 2)) {
    if (validators_.is_up(id)) suspend(*validators_[id].process);
  }
}

// The promises hold while a minority of disks is spoiled. One stays so until its node is trusted
// and holds its shards, or for good if its damage may not have been noticed.
void Faults::forget_mended_disks() {
  std::erase_if(spoiled_, [&](ValidatorId other) {
    if (!validators_.is_up(other) || validators_[other].has_damaged_seals) return false;
    const validator::Status status = validators_.status(other);
    const auto identity = [&] {
      store::MemoryFileSystem after_crash = validators_.disk(other);
      after_crash.cut_power(0);
      return store::load_identity(after_crash, world_.founding.id);
    };
    if (ledger::is_coded_among(world_.founding.founders()) && !status.ready) return false;
    return status.trusted() && !identity().value_or(store::Identity{}).blank;
  });
}

bool Faults::may_spoil(ValidatorId id) {
  forget_mended_disks();
  // An old disk may name any set of voters that there has been.
  return spoiled_.contains(id) || spoiled_.size() < (world_.founding.fewest_voters() - 1) / 2;
}

void Faults::spoil_disks() {
  for (const ValidatorId id : victims((validators_.size() - 1) / 2)) {
    may_spoil(id) ? spoil(id, Spoiling(dice_.below(5))) : take_down(id, true);
  }
}

void Faults::spoil(ValidatorId id, Spoiling kind) {
  spoiled_.insert(id);
  ++world_.report[Count::spoiled_disks];
  take_down(id, true);
  Machine& machine = validators_[id];
  ++machine.spoilings;
  world_.trace("{} the disk of v{}",
               std::array{"wipe", "roll back", "damage", "lose a file from",
                          "ruin a sector of"}[size_t(kind)],
               id);
  if (kind == Spoiling::damage) {
    machine.has_damaged_seals = true;
    for (uint64_t bits = 1 + dice_.below(3); bits > 0; --bits)
      validators_.disk(id).damage(dice_.next());
    return;
  }
  if (kind == Spoiling::lose_file || kind == Spoiling::bad_sector) {
    machine.has_damaged_seals = true;
    store::MemoryFileSystem& disk = validators_.disk(id);
    const std::vector<std::string> names = disk.list("").value();
    if (names.empty()) return;
    if (kind == Spoiling::bad_sector) return disk.ruin_first_sector(dice_.pick(names));
    PLEDGER_CHECK(disk.remove(dice_.pick(names)) && disk.sync_names());
    return;
  }
  const DiskImage image = kind == Spoiling::wipe ? DiskImage{} : disk_images_.at(id);
  validators_.disk(id) = image.disk;
  validators_.disk(id).cut_power(dice_.next());
  validators_.disk(id).set_capacity(kAmpleBytes);
  validators_.disk(id).fail_syncs({});
  machine.has_damaged_seals = image.has_damaged_seals;
}

void Faults::fill_disk() {
  const size_t spare = dice_.below(20'000);
  for (const ValidatorId id : dice_.one_in(3) ? validators_.all() : victims(1)) {
    world_.trace("fill the disk of v{}", id);
    store::MemoryFileSystem& disk = validators_.disk(id);
    disk.set_capacity(disk.used_bytes() + spare);
    undo_later([&disk] { disk.set_capacity(kAmpleBytes); });
  }
}

// As on a thin volume that has filled. A restart then finds in memory what the disk lacks.
void Faults::fail_syncs() {
  for (const ValidatorId id : dice_.one_in(3) ? validators_.all() : victims(1)) {
    world_.trace("fail the syncs of v{}", id);
    validators_.disk(id).fail_syncs(dice_.next());
    undo_later([this, id, restarts = !dice_.one_in(4)] {
      validators_.disk(id).fail_syncs({});
      if (!restarts || !validators_.is_up(id)) return;
      validators_.stop(id, false);
      validators_.start(id);
    });
  }
}

void Faults::hang_disks() {
  for (const ValidatorId id :
       dice_.one_in(4) ? validators_.all() : victims(validators_.size() / 2)) {
    if (!validators_.is_up(id)) continue;
    world_.trace("hang the disk of v{}", id);
    Process& process = *validators_[id].process;
    process.set_disk_hung(true);
    undos_.after(dice_.up_to(10s), [&process] { process.set_disk_hung(false); });
  }
}

// Crashes and failed writes must never leave a log that a power cut would show as damaged.
void Faults::check_sound_disks() {
  for (const ValidatorId id : validators_.all()) {
    if (validators_[id].spoilings > 0) continue;
    store::MemoryFileSystem after_crash = validators_.disk(id);
    after_crash.cut_power(0);
    const bool is_sound = store::Log::open(after_crash, [](auto, auto) {}).has_value() &&
                          after_crash.list(store::kSetAsidePrefix)->empty();
    world_.report.require(is_sound, Promise::commit_survives,
                          fmt::format("the log of v{} is damaged, though its disk is sound", id));
  }
}

void Faults::slow_machine() {
  const bool is_disk = !dice_.one_in(3);
  for (const ValidatorId id : dice_.one_in(2) ? validators_.all() : victims(validators_.size())) {
    world_.trace("slow the {} of v{}", is_disk ? "disk" : "workers", id);
    Duration& slowest = is_disk ? validators_[id].slowest_sync : validators_[id].slowest_work;
    slowest = dice_.any_of<Duration>({30ms, 400ms});
    undos_.after(dice_.up_to(8s), [&slowest] { slowest = 1ms; });
  }
}

void Faults::slow_link() {
  for (const ValidatorId id : victims(validators_.size() / 2)) {
    world_.trace("slow the link to v{}", id);
    auto& rate = validators_[id].link_bytes_per_second;
    rate = dice_.any_of({20'000, 200'000});
    validators_[id].link_delay = dice_.any_of<Duration>({0ms, 50ms, 400ms});
    undos_.after(dice_.up_to(8s), [&rate] { rate.reset(); });
  }
}

// Any number of clocks may be slow, but only a minority is ever fast.
void Faults::jump_calendar() {
  const ValidatorId id = victim();
  if (!validators_.is_up(id)) return;
  const bool is_fast = id < (world_.founding.fewest_voters() - 1) / 2 && !dice_.one_in(4);
  const std::chrono::hours error = dice_.any_of({0h, 30h, 960h, 87'600h});
  world_.trace("set the calendar of v{} {} h {}", id, error.count(), is_fast ? "fast" : "slow");
  validators_[id].process->set_calendar_error(is_fast ? error : -error);
}

}  // namespace pledger::sim
