// The real validator nodes, each on a machine with a disk in memory, and the network between them.
#pragma once

#include "proof/mock.h"
#include "sim/world.h"
#include "store/memory_file_system.h"
#include "validator/node.h"

namespace pledger::sim {

using validator::ValidatorId;
using ValidatorIds = std::vector<ValidatorId>;

struct Machine {
  store::MemoryFileSystem disk;
  Duration slowest_sync = 2ms;
  Duration slowest_work = 300us;
  std::optional<uint64_t> link_bytes_per_second;
  Duration link_busy_until{};
  Duration misled_until{};         // Late messages may have hidden a split from it until then.
  bool has_damaged_seals = false;  // Perhaps: nothing notices until they are read.

  // While it is up.
  Process* process = nullptr;
  std::unique_ptr<validator::Transport> transport;
  std::unique_ptr<validator::Node> node;
};

class Validators {
 public:
  explicit Validators(World& world);
  ~Validators();

  ValidatorId size() const { return machines_.size(); }
  ValidatorIds all() const;
  Machine& operator[](ValidatorId id) { return machines_[id]; }
  bool is_up(ValidatorId id) const { return machines_[id].node != nullptr; }
  validator::Status status(ValidatorId id) const { return machines_[id].node->status(); }
  std::optional<ValidatorId> leader() const;

  void start(ValidatorId id);
  // With the power goes whatever was not synced, and peers see no connection close.
  void stop(ValidatorId id, bool cuts_power);

  void cut(const ValidatorIds& from, const ValidatorIds& to);  // One way.
  void split(const ValidatorIds& side);
  void heal();
  // Since when it has been on a side of a split that is short of a majority.
  std::optional<Duration> in_minority_since(ValidatorId id) const { return minority_since_[id]; }

 private:
  class Link;

  bool is_cut(ValidatorId from, ValidatorId to) const { return cuts_[from * size() + to]; }
  void send(ValidatorId from, ValidatorId to, validator::SharedBytes message);
  void carry(ValidatorId from, ValidatorId to, validator::SharedBytes message, Duration sent_at);
  void allow_for_old_news(ValidatorId from, ValidatorId to, ByteView message, Duration delay);

  World& world_;
  const proof::MockVerifier verifier_{proof::CpuCost::zero()};
  validator::Policy policy_;
  bool cuts_are_seen_;  // Whether connections close, or only fall silent.
  std::deque<Machine> machines_;
  std::vector<bool> cuts_;
  std::vector<std::optional<Duration>> minority_since_;
  validator::SharedBytes last_scanned_;
};

}  // namespace pledger::sim
