// What the ledger holds at the end of a run, worked out with arithmetic of its own.
#pragma once

#include <algorithm>

#include "ledger/seal.h"
#include "sim/final_lines.h"
#include "sim/senders.h"

namespace pledger::sim {

using RequestName = std::pair<pool::Operation, std::string>;
// A bank's answers to one payment share a name.
RequestName name_of(const pool::LedgerRequest& request);

pool::Balances after_sending(const pool::Balances& balances, const pool::LedgerRequest& request);

struct Decided {
  pool::Decision decision;
  pool::Place place;  // Its index counts only for a committed request to another member.
  // Of a refusal: the requests that its own transaction commits. They take effect at one moment.
  std::vector<pool::LedgerRequest> beside{};
  bool fitted_in_its_turn = false;  // Its line, after the requests before it in its transaction.
  std::vector<pool::LedgerRequest> earlier_on_its_line{};  // Those of them that committed.
};

// The whole pool between two transactions.
struct Moment {
  std::array<pool::Balances, kMembers> balances;
  Lines lines;
};

class FinalLedger {
 public:
  // Reports the rules that the ledger breaks by itself.
  FinalLedger(World& world, const std::vector<ledger::Seal>& seals);

  // As of the newest seal that can have closed before `position` was filled.
  bool is_recent(const ledger::Statement& statement, ledger::Position position) const;
  ledger::Format format() const { return format_after_.back(); }
  // Whether a commit before `position` had one of the same parts under the same anchor.
  bool repeats_a_hint(const ledger::Statement& statement, ledger::Position position) const;
  // Whether one of its keys was used before `position`, in a seal that may still have counted.
  bool has_recent_key(const ledger::Statement& statement, ledger::Position position) const;
  bool has_act_between(const ledger::Anchor& anchor, ledger::Position position) const;
  bool is_suspended(MemberId member, ledger::Position position) const;
  // Whether `holds` for the moment before some position from `first` to `last`.
  bool at_some_moment(ledger::Position first, ledger::Position last, auto holds) const {
    return std::any_of(std::prev(moments_.upper_bound(first)),
                       moments_.upper_bound(std::max(first, last)),
                       [&](const auto& moment) { return holds(moment.second); });
  }
  const Moment& end() const { return moments_.rbegin()->second; }

  std::map<ledger::RecordId, ledger::Position> positions;
  std::map<ledger::Nullifier, ledger::Position> spent_at;
  std::array<std::map<RequestName, std::vector<Decided>>, kMembers> decided;
  std::vector<ledger::Position> key_changes;  // The acts that replaced key 0, and so on.

 private:
  ledger::SealNumber newest_seal_at(ledger::Position position) const;
  void add(const ledger::Statement& statement, ledger::Position position);
  void read(const Sender& sender, const ledger::Seal& seal, size_t row);
  void enact(ledger::Position position);
  void decide(MemberId member, const pool::Decision& decision, const pool::Place& place,
              Moment& now);
  void check_reserves(const World& world) const;

  const Founding& founding_;
  Report& report_;
  // Committed, by position and receiver.
  std::map<std::pair<ledger::Position, MemberId>, std::vector<pool::LedgerRequest>> addressed_;
  std::vector<ledger::Position> seal_ends_;
  std::vector<ledger::Position> acts_;  // A member's own lock counts as one.
  Bars bars_;
  std::multimap<ledger::RequestKey, ledger::Position> key_uses_;
  std::map<Bytes, ledger::Position> hint_uses_;
  std::map<ledger::Position, Moment> moments_;  // Each is before its position.
  std::vector<ledger::Format> format_after_;    // For each seal, from the first.
};

}  // namespace pledger::sim
