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
  // Both are of the member that changes its keys.
  bool is_locked = false;
  size_t key_number = 0;
};

struct PlannedAct {
  std::optional<ledger::Act> act;  // None where the member that changes its keys locks itself.
  // Both are as they will be once it has committed, and the validators have carried it out.
  Bars bars;
  ledger::ValidatorIds voters;
};

// A request that a wallet of the first release had proved when it was stopped.
struct OldRequest {
  notes::MemberId member = 0;
  pool::LedgerRequest request;
  ledger::Transaction transaction;
};

struct Founding {
  std::shared_ptr<const ledger::Genesis> genesis;
  ledger::LedgerId id;
  std::vector<validator::Secrets> validators;  // The founders, and then those whom acts will admit.
  std::set<ledger::ValidatorIds> voter_sets;   // The founders, and each set that acts will ask for.
  std::array<std::vector<notes::Seed>, kMembers> seeds;  // By key number.
  std::optional<notes::MemberId> changes_keys;
  std::array<pool::Balances, kMembers> opening;
  std::vector<pool::OpeningLine> opening_lines;
  pool::State::Ptr pool;
  pool::State::Ptr last_pool;            // After every act, so it knows all keys.
  std::vector<PlannedAct> acts;          // Signed, and in the order in which they may commit.
  std::vector<OldRequest> old_requests;  // Only if it was founded in format 1.

  size_t founders() const { return genesis->charter.validators.size(); }
  bool changes_validators() const { return voter_sets.size() > 1; }
  size_t fewest_voters() const;
};

// The ways in which acts may change three or more validators. Way 0 changes none.
inline constexpr size_t kWaysToChange = 4;

// Whose key is replaced. An exporter locks itself first, and a bank is locked by an act. Each then
// gets a second new key with no lock.
enum class KeyChange : uint8_t { none, exporter, bank };

struct Shape {
  size_t validators = 0;
  bool everyone_verifies = false;
  uint16_t pieces = 1;
  ledger::Format format{};
  size_t changes = 0;
  KeyChange key_change{};
  bool only_switches = false;  // Its one act is the switch to the current format.
  auto operator<=>(const Shape&) const = default;
};

// Made once for each shape, and the same in every process. It reseeds crypto/random.h.
const Founding& founding_for(const Shape& shape);

}  // namespace pledger::sim
