// What clerks entered and were told, checked against the final ledger with arithmetic of its own.
#pragma once

#include "ledger/seal.h"
#include "sim/world.h"
#include "wallet/history.h"

namespace pledger::sim {

using notes::MemberId;
using History = std::vector<wallet::HistoryEntry>;

class Books {
 public:
  explicit Books(World& world) : world_(world), report_(world.report) {}

  // `told_end` is how much of the ledger was known to be committed.
  void on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end);
  void on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer);
  // `answered` is what that wallet had answered before it was asked for its history.
  void on_history(MemberId member, const History& history,
                  const std::vector<wallet::RequestState>& answered);
  void on_closing(MemberId member, const History& history, const pool::Balances& balances);

  void check_against(const std::vector<ledger::Seal>& seals);

 private:
  using Key = std::pair<pool::Operation, std::string>;
  struct Entered {
    ledger::Position told_end = 0;  // When it was first entered.
    std::vector<wallet::Order> orders;
    std::vector<wallet::RequestState> answers;
  };
  struct Decided {
    pool::Decision decision;
    ledger::Position position = 0;
  };
  struct Party {
    std::map<Key, Entered> entered;
    std::vector<History> histories;
    std::vector<std::pair<History, pool::Balances>> closings;

    // From the ledger.
    std::map<Key, std::vector<Decided>> decided;
    std::map<ledger::Position, pool::Balances> balances_before;  // Where they change.
  };

  static Key key_of(const wallet::Order& order);
  void replay(const std::vector<ledger::Seal>& seals);
  void take_effect(MemberId member, const pool::Request& request, ledger::Position position);
  void check_rounds(const Party& party, const Key& key, const std::vector<Decided>& rounds);
  void check_answers(Party& party);
  void check_histories(const Party& party);

  World& world_;
  Report& report_;
  std::array<Party, kMembers> parties_;
};

}  // namespace pledger::sim
