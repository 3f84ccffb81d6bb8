// A founding act for which one tool makes every key. Its charter must have `test` set.
#pragma once

#include "consortium/founding.h"
#include "contracts/pool/rules/cut.h"

namespace pledger::consortium {

struct TestMember {
  std::string name;
  notes::Role role{};
  notes::Amount share;  // Of a bank. It includes the limits that the bank opens.
  // If not 0, the member's room is cut into this many equal notes.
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
  uint64_t decryption_interval_ms = kDefaultDecryptionIntervalMs;
  // The equal notes that a member's room is cut into, and likewise its debt with its cash. Every
  // three take a transaction.
  uint16_t pieces = pool::kOpeningNotes;
  std::optional<uint16_t> old_disks;
  ledger::Format format = ledger::kCurrentFormat;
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
