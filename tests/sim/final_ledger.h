// What the ledger holds at the end of a run, worked out with arithmetic of its own.
#pragma once

#include "contracts/pool/rules/place.h"
#include "ledger/seal.h"
#include "sim/world.h"

namespace pledger::sim {

using notes::MemberId;
using RequestName = std::pair<pool::Operation, std::string>;

pool::Balances after_sending(const pool::Balances& balances, const pool::Request& request);

struct Decided {
  pool::Decision decision;
  ledger::Position position = 0;
};

struct Account {
  std::map<RequestName, std::vector<Decided>> decided;
  std::map<ledger::Position, pool::Balances> balances_before;  // Where they change.
  // The same, less what a bank has reserved: undecided payments, and room that it will return.
  std::map<ledger::Position, pool::Balances> spendable_before;
};

class FinalLedger {
 public:
  // Reports the rules that the ledger breaks by itself.
  FinalLedger(World& world, const std::vector<ledger::Seal>& seals);

  // As of the newest seal that can have closed before `position` was filled.
  bool is_recent(const ledger::Statement& statement, ledger::Position position) const;
  // Whether one of its keys was used before `position`, in a seal that may still have counted.
  bool has_recent_key(const ledger::Statement& statement, ledger::Position position) const;
  bool has_act_between(const ledger::Anchor& anchor, ledger::Position position) const;

  std::map<ledger::RecordId, ledger::Position> positions;
  std::map<ledger::Nullifier, ledger::Position> spent_at;
  std::array<Account, kMembers> accounts;

 private:
  ledger::SealNumber newest_seal_at(ledger::Position position) const;
  void add(const ledger::Statement& statement, ledger::Position position);
  void decide(MemberId member, const pool::Decision& decision, ledger::Position position);
  void take_effect(MemberId member, const pool::Request& request, ledger::Position position);
  void set_reserves_aside(const World& world);

  // A committed request from one member to another.
  struct Sent {
    MemberId from = 0;
    pool::Request request;
  };

  const Founding& founding_;
  Report& report_;
  std::vector<ledger::Position> seal_ends_;
  std::vector<ledger::Position> acts_;
  std::multimap<ledger::RequestKey, ledger::Position> key_uses_;
  std::map<pool::Place, Sent> sent_;  // Since the switch.
  ledger::SealNumber switch_ = 0;     // The last seal in format 1, or 0.
};

}  // namespace pledger::sim
