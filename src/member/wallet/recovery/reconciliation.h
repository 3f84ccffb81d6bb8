// Holds what a wallet has shown against the ledger that a recovery leaves.
//
// That ledger need not be a prefix of the one that the wallet knew: the survivors' log may end in
// other transactions, or the same in another order. So neither a position nor a seal's number says
// what was kept. Whatever the wallet cannot vouch for becomes a claim, and is lost unless the
// wallet reads it before the new epoch's first seal.
//
// Most wallets' seals are the recovered ledger's, and their claims are only quick answers. Any
// other goes back to before the lost seals: see Rollback. If it cannot, it erases what its
// contracts derive from the feed, and reads the ledger again. Its history stays as far as the
// ledger agrees with it, and the rest becomes claims. RequestReplay then asks again for what is
// lost. Each step that changes what the contracts have loaded ends in a reopening of the wallet.
#pragma once

#include "wallet/contract.h"
#include "wallet/history/renumbering.h"
#include "wallet/outage.h"
#include "wallet/recovery/blind_spot.h"
#include "wallet/recovery/request_replay.h"
#include "wallet/recovery/rollback.h"
#include "wallet/recovery/seen_acts.h"
#include "wallet/recovery/unverified_answers.h"

namespace pledger::wallet {

class Reconciliation {
 public:
  struct Parts {
    Host& host;
    Store& store;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Book& book;
    const Outage& outage;
    Losses& losses;
    RequestReplay& replay;
    Rollback& rollback;
    Marks* marks;  // Or null.
    SeenActs::Describe describe_act;
  };

  explicit Reconciliation(const Parts& parts)
      : parts_(parts),
        unverified_(parts.store, parts.losses, parts.catalogue),
        seen_acts_(parts.store, parts.losses, parts.describe_act),
        renumbering_(parts.store) {}
  Result<> load();

  ledger::Epoch epoch() const { return saved_.epoch; }  // The newest that it has heeded.
  ledger::Epoch epoch_read() const;                     // That of the follower's head.
  // Whether heeding would erase what it has read. The wallet first sees that it can be replaced.
  bool must_read_again(const ledger::ValidatorSet& validators) const;
  // Heeds the recoveries since then. The follower must have stopped, and the store be durable.
  // Returns whether the wallet must reopen.
  bool heed(const ledger::ValidatorSet& validators);

  // `is_sole_witness`: no other store of the member's can have had answers that this one lacks.
  void on_caught_up(bool is_sole_witness);

  // While it is, contracts know of no request.
  bool is_rereading() const { return saved_.is_rereading; }
  // The history from this sequence on has yet to be held against the ledger.
  uint64_t first_unchecked() const { return saved_.first_unchecked; }
  // Whether a seal's entries are the next in the history. If not, the rest of it becomes claims.
  bool check_history(std::span<const HistoryEntry> entries);
  // Call it before any other entry is recorded. If the wallet had given its outcome, the book gets
  // that back. The entry may get another sequence.
  void on_entry(HistoryEntry& entry);
  // Whether a clerk may have acted on an answer to the same question that the ledger lacks.
  bool may_have_acted_on(const Request& request, const std::string& about) const;
  // Call it before each seal's rows are read. Returns whether the wallet must reopen after them.
  bool on_seal(const SealView& seal);
  void on_tip();

 private:
  struct Saved {
    ledger::Epoch epoch = 0;
    bool is_rereading = false;
    uint64_t first_unchecked = HistoryQuery::kNoEnd;
  };

  bool claim_open_requests();
  bool needs_a_mark(const RequestRecord& record) const;
  uint64_t time_of_sending(const RequestRecord& record) const;
  void save_blind_spot(ledger::Position end);
  Result<> forget_feed();
  Result<> drop_unchecked_history();
  Result<> take_back(std::span<const RequestState> lost);
  Result<std::vector<RequestState>> kept_rounds(std::span<const RequestState> lost) const;
  void review_open_requests(const SealView& head);
  void note_arrival(const HistoryEntry& entry);
  Transfer lasting_form(const HistoryEntry& entry) const;
  Loss loss_of(Loss::Kind kind, const RequestState& state, std::string about = {}) const;
  void insist(const Result<>& done) const;
  Contract& contract_of(const Request& request) const;
  void save();

  Parts parts_;
  UnverifiedAnswers unverified_;
  SeenActs seen_acts_;
  Renumbering renumbering_;
  Saved saved_;
  BlindSpot blind_spot_;
  // By id, as the wallet knew them. The recovered ledger may lack one, or give its id to another.
  std::vector<std::string> members_;
};

}  // namespace pledger::wallet
