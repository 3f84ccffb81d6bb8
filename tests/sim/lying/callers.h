// Those who use a ledger with the sample's contract: clients, readers of the feed, and the banks.
#pragma once

#include "protocol/call.h"
#include "sim/validators.h"

namespace pledger::sim {

class Callers {
 public:
  struct Served {
    ValidatorId by = 0;
    ledger::SealHeader header;
    Duration at{};
  };

  Callers(World& world, Validators& validators) : world_(world), validators_(validators) {}

  // Some transactions spend what an earlier one did.
  void submit(ValidatorId to, Callback<ledger::Position> on_commit = [](ledger::Position) {});
  void submit(ValidatorId to, const ledger::Act& act);
  ledger::Act sign(const ledger::ValidatorChange& change);
  // Asks for the seals after those that it has had from there, unless it is still waiting.
  void read_on(ValidatorId from);
  const ledger::SealHeader& last_read(ValidatorId from) { return readers_[from].last; }
  void read_afresh() { readers_.clear(); }

  const std::vector<Served>& served() const { return served_; }
  const std::vector<std::pair<ledger::Position, ledger::Nullifiers>>& commits() const {
    return commits_;
  }
  bool has_asked_for(const ledger::Record& record) const { return asked_.contains(encode(record)); }

 private:
  struct Reader {
    ledger::SealHeader last;
    Duration waits_until{};
  };

  void call(ValidatorId to, const protocol::Call& call, Callback<ledger::Position> on_commit);

  World& world_;
  Validators& validators_;
  std::map<ValidatorId, Reader> readers_;
  std::vector<Served> served_;
  std::vector<std::pair<ledger::Position, ledger::Nullifiers>> commits_;
  std::set<Bytes> asked_;
  ledger::Fields ordered_changes_;
  uint64_t acts_ = 0;
  uint64_t serial_ = 0;
};

}  // namespace pledger::sim
