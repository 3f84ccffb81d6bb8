// What clerks entered and were told, checked against the final ledger.
#pragma once

#include "contracts/pool/wallet/codes.h"
#include "sim/final_ledger.h"

namespace pledger::sim {

using History = std::vector<wallet::HistoryEntry>;

class Books {
 public:
  explicit Books(World& world) : report_(world.report) {}

  // `told_end` is how much of the ledger was known to be committed.
  void on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end);
  void on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer);
  // `answered` is what that wallet had answered before it was asked for its history.
  void on_history(MemberId member, const History& history,
                  const std::vector<wallet::RequestState>& answered);
  void on_closing(MemberId member, const History& history, const pool::Balances& balances);

  void check_against(const FinalLedger& final);

 private:
  using Key = RequestName;
  struct Entered {
    ledger::Position told_end = 0;  // When it was first entered.
    std::vector<wallet::Order> orders;
    std::vector<wallet::RequestState> answers;
  };
  struct Party {
    std::map<Key, Entered> entered;
    std::vector<History> histories;
    std::vector<std::pair<History, pool::Balances>> closings;
  };

  static Key key_of(const wallet::Order& order);
  void check_rounds(const Party& party, const Account& account, const Key& key);
  void check_answers(const Party& party, const Account& account);
  void check_histories(const Party& party, const Account& account);

  Report& report_;
  std::array<Party, kMembers> parties_;
};

}  // namespace pledger::sim
