#include "sim/group.h"

#include <algorithm>

#include "store/identity.h"

namespace pledger::sim {
namespace {

using group::NodeId;

constexpr group::GroupId kGroup{};

}  // namespace

// What group::Tenure does for a real wallet's store.
class Group::Commits final : public wallet::Replication {
 public:
  Commits(Machine& machine, const crypto::Key& key) : machine_(machine), key_(key) {}

  void commit(std::shared_ptr<const wallet::WriteBatch> batch, Task done) override {
    machine_.process->post(lifetime_.guard([this, batch, done = std::move(done)]() mutable {
      machine_.replica->commit(
          group::to_commands(key_, *batch, machine_.process->unix_time_ms()),
          [this, done = std::move(done)]() mutable { wallet_process->post(std::move(done)); });
    }));
  }

  Process* wallet_process = nullptr;

 private:
  Machine& machine_;
  const crypto::Key& key_;
  Lifetime lifetime_;
};

Group::Group(World& world, Office& office)
    : world_(world),
      dice_(world.dice),
      office_(office),
      kept_log_bytes_(dice_.any_of({4 << 10, 32 << 10, 1 << 20})) {
  office_.join_group();
  for (NodeId id = 0; id < group::kMembers; ++id) {
    machines_[id].disk.emplace(copies_, kGroup, office_.storage());
    machines_[id].old_image = machines_[id].disk->image(0);
    start(id);
  }
}

Group::~Group() { stop(); }

void Group::stop() {
  for (NodeId id = 0; id < group::kMembers; ++id) stop(id, false);
}

void Group::start(NodeId id) {
  Machine& machine = machines_[id];
  if (machine.replica) return;
  Process& process = *(machine.process = &world_.start_process(fmt::format("g{}", id)));
  const auto thread = [&]() -> Workers& {
    return process.add_thread(&machine.slowest_sync, Process::Uses::disk);
  };
  auto opened = group::Replica::open(
      {id, kGroup, key_, kept_log_bytes_},
      {process, thread(), thread(), thread(), *machine.disk,
       std::bind_front(&Group::send, this, id)},
      {std::bind_front(&Group::on_lead, this, id), std::bind_front(&Group::on_deposed, this, id)});
  world_.trace("start g{}: {}", id, opened ? "done" : opened.error().message);
  if (opened) machine.replica = std::move(*opened);
}

void Group::stop(NodeId id, bool cuts_power) {
  Machine& machine = machines_[id];
  if (machine.replica) {
    world_.trace("{} g{}", cuts_power ? "cut the power of" : "kill", id);
    machine.process->kill();
    if (machine.commits) on_deposed(id);
    machine.replica.reset();
  }
  if (cuts_power) machine.disk->put_back(machine.disk->image(dice_.next()));
}

void Group::send(NodeId from, NodeId to, const group::Message& message) {
  if (!std::holds_alternative<group::CopyPart>(message)) {
    world_.leaks.scan_bytes(encode(message), "a group's message");
  }
  if (machines_[from].is_cut_off || machines_[to].is_cut_off) return;
  world_.carry(weather_, [this, from, to, message] {
    Machine& machine = machines_[to];
    if (!machine.replica) return;
    machine.process->post([&machine, from, message] { machine.replica->receive(from, message); });
  });
}

void Group::on_lead(NodeId id, std::shared_ptr<wallet::Storage> storage) {
  Machine& machine = machines_[id];
  ++world_.report[Count::takeovers];
  // A member that was paused may learn that it once won only after another has.
  const Machine& newest = machines_[newest_leader_];
  const bool is_newest = !newest.commits || newest.replica->term() < machine.replica->term();
  if (is_newest) newest_leader_ = id;
  machine.commits = std::make_unique<Commits>(machine, key_);
  machine.commits->wallet_process =
      &office_.open_for_leader(std::move(storage), *machine.commits, is_newest);
}

void Group::on_deposed(NodeId id) {
  office_.close_for_leader(*machines_[id].commits->wallet_process);
  machines_[id].commits.reset();
}

void Group::schedule_faults(Duration span) {
  for (size_t count = 2 + dice_.below(dice_.any_of({3, 12})); count > 0; --count) {
    world_.scheduler.after(dice_.up_to(span), [this] { strike(); });
  }
  world_.scheduler.after(dice_.up_to(span), [this] {
    for (Machine& machine : machines_) machine.old_image = machine.disk->image(dice_.next());
  });
}

void Group::undo_later(Task undo) {
  undos_.after(dice_.up_to(dice_.any_of<Duration>({50ms, 1s, 3s})), std::move(undo));
}

void Group::calm() {
  undos_.run_all();
  for (NodeId id = 0; id < group::kMembers; ++id) start(id);
}

void Group::strike() {
  if (world_.is_calm) return;
  ++world_.report[Count::faults];
  const NodeId id = dice_.one_in(3) ? dice_.below(group::kMembers) : newest_leader_;
  Machine& machine = machines_[id];
  const auto take_down = [this](NodeId victim, bool cuts_power) {
    stop(victim, cuts_power);
    undo_later([this, victim] { start(victim); });
  };
  switch (dice_.below(10)) {
    case 0:
      return take_down(id, dice_.one_in(2));
    case 1:
      for (NodeId each = 0; each < group::kMembers; ++each) take_down(each, true);
      return;
    case 2:
      return pause(id);
    case 3:
      return cut_off(id);
    case 4:
      machine.disk->storage().set_full(true);
      return undo_later([&machine] { machine.disk->storage().set_full(false); });
    case 5:
      machine.slowest_sync = 300ms;
      return undo_later([&machine] { machine.slowest_sync = 3ms; });
    case 6:
      weather_ = {
          .jitter = 50ms, .loss_percent = 10, .duplicate_percent = 10, .straggler_percent = 5};
      return undo_later([this] { weather_ = {}; });
    case 7:
      world_.trace("hang the disk of g{}", id);
      machine.process->set_disk_hung(true);
      return undos_.after(dice_.up_to(10s),
                          [process = machine.process] { process->set_disk_hung(false); });
    default:
      const bool may_spoil = !spoiled_ || spoiled_ == id || is_trusted(*spoiled_);
      take_down(id, true);
      if (may_spoil) spoil(id);
  }
}

void Group::pause(NodeId id) {
  const Machine& machine = machines_[id];
  if (!machine.replica) return;
  world_.trace("pause g{}", id);
  std::vector<Process*> processes{machine.process};
  if (machine.commits) processes.push_back(machine.commits->wallet_process);
  for (Process* process : processes) process->pause();
  // The wallet goes first, so that it acts before its member hears of any successor.
  undo_later([processes] {
    std::for_each(processes.rbegin(), processes.rend(), std::mem_fn(&Process::resume));
  });
}

void Group::isolate_leader() {
  if (!world_.is_calm) cut_off(newest_leader_);
}

void Group::cut_off(NodeId id) {
  world_.trace("cut g{} off", id);
  machines_[id].is_cut_off = true;
  undo_later([this, id] { machines_[id].is_cut_off = false; });
}

void Group::spoil(NodeId id) {
  Machine& machine = machines_[id];
  spoiled_ = id;
  ++world_.report[Count::spoiled_disks];
  const uint64_t kind = dice_.below(3);
  world_.trace("spoil the disk of g{} in way {}", id, kind);
  const std::array images{group::MemoryDisk::Image{}, machine.old_image,
                          group::MemoryDisk::Image{machine.disk->folder()}};
  machine.disk->put_back(images[kind]);
}

// So that a power cut would leave it with a whole log and a store that the log goes on from.
bool Group::is_trusted(NodeId id) const {
  const Machine& machine = machines_[id];
  if (!machine.replica || machine.replica->status().standing != order::Standing::trusted)
    return false;
  group::MemoryDisk::Image image = machine.disk->image(0);
  order::Saved saved;
  return group::open_log(image.folder, kGroup, kept_log_bytes_, saved) && !saved.hard_state.blank &&
         group::Applied::load(*image.storage, kGroup)->point.index >= saved.base.index;
}

bool Group::agrees() const {
  return std::ranges::all_of(machines_, [&](const Machine& machine) {
    return machine.replica && machine.replica->status().standing == order::Standing::trusted &&
           machine.replica->applier().applied() == machines_[0].replica->applier().applied();
  });
}

void Group::check_disks() {
  const auto contents = [](Machine& machine) {
    wallet::Storage& storage = machine.disk->storage();
    return std::tuple(machine.disk->storage().size_bytes(), storage.list("answers", {}).value(),
                      storage.history({.limit = SIZE_MAX}).value());
  };
  for (Machine& machine : machines_) {
    world_.report.require(contents(machine) == contents(machines_[0]), Promise::one_history,
                          "the stores of a group's members differ");
    world_.leaks.scan_disk(machine.disk->folder());
    world_.report[Count::store_copies] += machine.disk->copies_adopted();
  }
}

}  // namespace pledger::sim
