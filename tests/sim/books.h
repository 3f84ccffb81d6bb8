// What clerks entered and were told, checked against the final ledger.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "sim/final_ledger.h"

namespace pledger::sim {

using History = std::vector<wallet::HistoryEntry>;

// What a wallet shows once it has caught up in the end.
struct Closing {
  History history;
  pool::Standing standing;
  std::map<pool::LineId, pool::CreditLine> lines;
  std::map<pool::Place, pool::Payment> undecided;
};

class Books {
 public:
  explicit Books(World& world) : report_(world.report) {}

  // `told_end` is how much of the ledger was known to be committed.
  void on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end);
  void on_approved(MemberId member, const wallet::Order& order, ledger::Position told_end);
  void on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer);
  // `answered` is what that wallet had answered before it was asked for its history.
  void on_history(MemberId member, const History& history,
                  const std::vector<wallet::RequestState>& answered);
  void on_closing(MemberId member, Closing closing);
  // What the wallet with a replaced key has read.
  void on_old_history(size_t key_number, const History& history);

  void check_against(const FinalLedger& final);

 private:
  using Key = RequestName;
  struct Entered {
    ledger::Position told_end = 0;  // When it was first entered.
    // When it was first entered with no need of approval, or approved.
    std::optional<ledger::Position> cleared_at;
    std::vector<wallet::Order> orders;
    std::vector<wallet::RequestState> answers;
  };
  struct Party {
    std::map<Key, Entered> entered;
    std::vector<History> histories;
    std::vector<Closing> closings;
  };

  static Key key_of(const wallet::Order& order);
  void check_rounds(const FinalLedger& final, MemberId member, const Key& key);
  void check_outcome(const FinalLedger& final, MemberId member, const Decided& decided,
                     const Entered& entered);
  void check_answers(const FinalLedger& final, MemberId member);
  void check_histories(const FinalLedger& final, MemberId member);
  void check_lines(const Moment& end, MemberId member);

  Report& report_;
  std::array<Party, kMembers> parties_;
  std::map<size_t, ledger::Position> last_read_with_key_;
};

}  // namespace pledger::sim
