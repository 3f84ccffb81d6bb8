// The consortium that every seed runs: two banks and two exporters.
#pragma once

#include <set>
#include "consortium/test_genesis.h"
#include "contracts/pool/rules/request.h"
#include "contracts/pool/rules/state.h"
#include "validator/setup.h"

namespace pledger::sim {

inline constexpr notes::MemberId kBanks = 2;  // The first members.
inline constexpr notes::MemberId kMembers = 4;

// Amounts are huge, so that no other bytes look like one by chance.
inline constexpr int64_t kUnit = 1'000'000'000'000'000;

struct Bars {
  bool frozen = false;
  std::optional<notes::MemberId> suspended;
};

struct PlannedAct {
  ledger::Act act;
  // Both are as they will be once it has committed, and the validators have carried it out.
  Bars bars;
  ledger::ValidatorIds voters;
};

// A request that a wallet of the first release had proved when it was stopped.
struct OldRequest {
  notes::MemberId member = 0;
  pool::Request request;
  ledger::Transaction transaction;
};

struct Founding {
  std::shared_ptr<const ledger::Genesis> genesis;
  ledger::LedgerId id;
  std::vector<validator::Secrets> validators;  // The founders, and then those whom acts will admit.
  std::set<ledger::ValidatorIds> voter_sets;   // The founders, and each set that acts will ask for.
  std::vector<notes::Seed> seeds;
  std::array<pool::Balances, kMembers> opening;
  pool::State::Ptr pool;
  std::vector<PlannedAct> acts;          // Signed, and in the order in which they may commit.
  std::vector<OldRequest> old_requests;  // Only if it was founded in format 1.

  size_t founders() const { return genesis->charter.validators.size(); }
  bool changes_validators() const { return voter_sets.size() > 1; }
  size_t fewest_voters() const;
};

// The ways in which acts may change three or more validators. Way 0 changes none.
inline constexpr size_t kWaysToChange = 4;

// Made once for each shape, and the same in every process. It reseeds crypto/random.h.
const Founding& founding_for(size_t validators, bool everyone_verifies, uint16_t pieces,
                             ledger::Format format, size_t changes = 0);

}  // namespace pledger::sim
