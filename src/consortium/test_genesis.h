// A founding act for which one tool makes every key. Its charter must have `test` set.
#pragma once

#include "consortium/founding.h"

namespace pledger::consortium {

struct TestMember {
  std::string name;
  notes::Role role{};
  notes::Amount share;  // Of a bank. It includes the limits that the bank opens.
  // If not 0, the member's room is cut into this many equal notes of one piece each.
  size_t small_notes = 0;
};

// A limit that a bank has granted before the start. The party holds what it has drawn as cash.
struct TestLimit {
  std::string party;
  std::string bank;
  notes::Amount limit;
  notes::Amount drawn;
};

struct TestConsortium {
  std::vector<TestMember> members;  // A member's id is its index. At least one is a bank.
  std::vector<TestLimit> limits;
  // The least time between two openings of `outstanding`.
  uint64_t opening_interval_ms = kDefaultOpeningIntervalMs;
  // Pieces that a member's room is cut into, and its debt with its cash: 1 to 64, the k-th
  // about 1/k² of the first. With 1, a member takes one transaction; with 64, four.
  uint16_t pieces = 64;
};

struct TestGenesis {
  ledger::Genesis genesis;
  std::vector<notes::Seed> seeds;  // By member id.
};

// Proves without the prover's cost. With one thread it runs on the caller's, so that a seeded
// generator gives the same bytes each time; 0 means one for each core.
Result<TestGenesis> make_test_genesis(const ledger::Charter& charter,
                                      const TestConsortium& consortium, size_t threads = 0);

}  // namespace pledger::consortium
