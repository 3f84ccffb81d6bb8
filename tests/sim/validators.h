// The real validator nodes, each on a machine with a disk in memory, and the network between them.
#pragma once

#include "sim/world.h"
#include "validator/testing/machines.h"

namespace pledger::sim {

using validator::ValidatorId;
using ValidatorIds = std::vector<ValidatorId>;

// What the faults have done to a machine.
struct Machine {
  Duration slowest_sync = 2ms;
  Duration slowest_work = 300us;
  std::optional<uint64_t> link_bytes_per_second;
  Duration link_delay{};  // Only while it has a rate.
  Duration link_busy_until{};
  size_t spoilings = 0;            // Times that its disk was wiped, rolled back or damaged.
  bool has_damaged_seals = false;  // Perhaps: nothing notices until they are read.
  bool awaits_admission = false;
  bool is_kept_down = false;   // The end of another fault does not start it.
  Process* process = nullptr;  // While it is up.
};

class Validators final : public validator::testing::Machines {
 public:
  explicit Validators(World& world);
  ~Validators() override;

  Machine& operator[](ValidatorId id) { return machines_[id]; }

  // All the machines, until `keep_only`. Those of joiners and leavers may not vote.
  const ValidatorIds& present() const { return present_; }
  void keep_only(const ValidatorIds& voters);
  std::string describe() const;  // A line for each that is up.

  void start(ValidatorId id);  // A joiner's start waits for its admission.
  // With the power goes whatever was not synced, and peers see no connection close.
  void stop(ValidatorId id, bool cuts_power);

  void cut(const ValidatorIds& from, const ValidatorIds& to);  // One way.
  void split(const ValidatorIds& side);
  void heal();
  // Since when it has been on a side of a split that is short of a majority.
  std::optional<Duration> in_minority_since(ValidatorId id) const { return minority_since_[id]; }

  // If it is set, it gets all that the nodes send, and may `transmit` that or anything else.
  std::function<void(ValidatorId from, ValidatorId to, validator::SharedBytes)> intercept;
  void transmit(ValidatorId from, ValidatorId to, validator::SharedBytes message);

 private:
  bool is_cut(ValidatorId from, ValidatorId to) const { return cuts_[from * size() + to]; }
  void send(ValidatorId from, ValidatorId to, validator::SharedBytes message) override;
  bool reaches(ValidatorId from, ValidatorId to) const override;
  void carry(ValidatorId from, ValidatorId to, validator::SharedBytes message);

  World& world_;
  bool cuts_are_seen_;  // Whether connections close, or only fall silent.
  ValidatorIds present_;
  std::deque<Machine> machines_;
  std::vector<bool> cuts_;
  std::vector<std::optional<Duration>> minority_since_;
  validator::SharedBytes last_scanned_;
};

}  // namespace pledger::sim
