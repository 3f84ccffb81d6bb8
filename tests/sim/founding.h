// The consortium that every seed runs: two banks and two exporters.
#pragma once

#include "consortium/test_genesis.h"
#include "contracts/pool/request.h"
#include "validator/setup.h"

namespace pledger::sim {

inline constexpr notes::MemberId kBanks = 2;  // The first members.
inline constexpr notes::MemberId kMembers = 4;

// Amounts are huge, so that no other bytes look like one by chance.
inline constexpr int64_t kUnit = 1'000'000'000'000'000;

struct Founding {
  std::shared_ptr<const ledger::Genesis> genesis;
  ledger::LedgerId id;
  std::vector<validator::Secrets> validators;
  std::vector<notes::Seed> seeds;
  std::array<pool::Balances, kMembers> opening;
};

// Made once for each shape, and the same in every process. It reseeds crypto/random.h.
const Founding& founding_for(size_t validators, bool everyone_verifies, uint16_t pieces);

}  // namespace pledger::sim
