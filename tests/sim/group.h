// Three machines that keep one office's store with the real replicas, and the faults that they
// meet.
#pragma once

#include "group/replica.h"
#include "group/testing/memory_disk.h"
#include "sim/office.h"
#include "sim/undos.h"

namespace pledger::sim {

// Whichever member leads runs the office's wallet. A leader that has been replaced runs its own on,
// with the calls that it had, until it finds that out.
class Group {
 public:
  Group(World& world, Office& office);
  ~Group();

  // Each fault ends by itself, or at the calm.
  void schedule_faults(Duration span);
  void calm();
  // Cuts the newest leader off from the other members for a while.
  void isolate_leader();

  // Whether all are trusted, and their stores have reached one place in the log.
  bool agrees() const;
  void check_disks();
  // Ends every member, and so the wallet.
  void stop();

 private:
  class Commits;
  struct Machine {
    std::optional<group::MemoryDisk> disk;
    group::MemoryDisk::Image old_image;
    Process* process = nullptr;
    std::unique_ptr<group::Replica> replica;
    std::unique_ptr<Commits> commits;  // While it runs a wallet.
    Duration slowest_sync = 3ms;
    bool is_cut_off = false;
  };

  void start(group::NodeId id);
  void stop(group::NodeId id, bool cuts_power);
  void send(group::NodeId from, group::NodeId to, const group::Message& message);
  void on_lead(group::NodeId id, std::shared_ptr<wallet::Storage> storage);
  void on_deposed(group::NodeId id);

  void strike();
  void pause(group::NodeId id);
  void cut_off(group::NodeId id);
  void spoil(group::NodeId id);
  bool is_trusted(group::NodeId id) const;
  void undo_later(Task undo);

  World& world_;
  Dice& dice_;
  Office& office_;
  const crypto::Key key_ = crypto::random_key();
  const size_t kept_log_bytes_;
  group::MemoryDisk::Copies copies_;
  std::array<Machine, group::kMembers> machines_;
  group::NodeId newest_leader_ = 0;
  std::optional<group::NodeId> spoiled_;  // The promises hold while it is only one.
  Weather weather_;
  Undos undos_{world_.scheduler};
};

}  // namespace pledger::sim
