// A real archive's follower beside the validators, with storage and a disk that fail.
#pragma once

#include "archive/test_rig.h"
#include "sim/validators.h"

namespace pledger::sim {

// Its calls block, and let the simulation's time pass. So they must not be made from a task.
class ArchiveCheck {
 public:
  ArchiveCheck(World& world, Validators& validators);

  // Perhaps meets a fault, and then takes a step with some validator.
  void look();
  // Once the faults are over: it must get all these seals, and serve them.
  void check_against(const std::vector<ledger::Seal>& seals);

 private:
  void restart();
  void meet_a_fault();
  void advance();
  std::shared_ptr<chain::Source> feed_of(ValidatorId id);

  World& world_;
  Validators& validators_;
  const proof::MockVerifier verifier_{proof::CpuCost{}};
  const ledger::ActCheck allow_any_act_ = [](auto&&...) { return Result<>{}; };
  const std::shared_ptr<archive::MemoryBucket> storage_ = std::make_shared<archive::MemoryBucket>();
  store::MemoryFileSystem disk_;
  std::shared_ptr<archive::Contents> contents_;  // Null while its storage keeps it from starting.
  std::optional<archive::Follower> follower_;
  ledger::SealNumber furthest_ = 0;
};

}  // namespace pledger::sim
