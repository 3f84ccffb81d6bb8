// A member's unsettled requests on its lines with one other member, and whose turn it is.
//
// The planner keeps requests in order only as far as balances go, and transactions commit in any
// order. So a request is kept back here for as long as overtaking another could change what either
// does to a line. Most pairs cannot, and go together.
//
// A request waits only for an earlier one, or for one that is under way and needs no money, or for
// a later claim that is ending without it, or for a while for a later single one. So no two wait
// for each other for long, and no row waits for an approval in a later file.
#pragma once

#include <absl/functional/function_ref.h>

#include "contracts/pool/wallet/entry_order.h"
#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

class LineQueue {
 public:
  enum class Stage : uint8_t {
    held,         // It awaits approval.
    behind_draw,  // A payment whose draw has no sealed outcome yet.
    waiting,      // For its turn, or for its refusal to be certain.
    recalled,     // It was going, and will wait again as soon as it is in no job.
    going,        // The planner has it.
  };
  struct Item {
    LedgerRequest request;  // For the draw of a draw-and-pay, `to` is the bank.
    plan::LaneId lane;
    Stage stage{};
    bool is_to_bank = false;
    // For a payment whose draw was let through on the strength of the line. Its place there is
    // kept.
    bool is_promised = false;
    Amount claim;  // What it will take of the line on which the member borrows. Set by `put`.

    bool is_in_file() const { return lane.second; }
  };
  struct Turn {
    bool must_wait = false;
    bool is_for_later_claims = false;  // The wait holds only while those are ending.
    std::optional<Outcome> refusal;    // As far as the book shows, which may be behind the ledger.
  };

  // Whether a request that is going needs no other to have its turn, or to be approved.
  using IsEnding = absl::FunctionRef<bool(Rank)>;

  // Adds a request, or replaces it.
  void put(const LineBook& book, Rank rank, Item item);
  void erase(Rank rank);

  bool is_empty() const { return items_.empty(); }
  const Item& at(Rank rank) const { return items_.at(rank); }
  const std::set<Rank>& waiting() const { return waiting_; }
  // The sum of the payments, at any stage.
  Amount paying() const;
  // Whether a stop or resumption other than `operation` came after `rank`, and is not held.
  bool has_later_switch(Operation operation, Rank rank) const;
  // For a claim that is going: the newest earlier one of its lane that is, and was not promised.
  std::optional<Rank> claim_before(Rank rank) const;

  // For a request that is waiting.
  Turn turn_of(const LineBook& book, Rank rank, IsEnding is_ending) const;
  // While draws are going and the claims exceed the line, this recalls the newest that `may_recall`
  // allows and that would have waited had it come now. It returns those.
  std::vector<Rank> recall_excess(const LineBook& book, absl::FunctionRef<bool(Rank)> may_recall);

 private:
  using Cents = plan::Sums::Cents;
  // Some requests, and the sum of an amount of each.
  struct Tally {
    std::set<Rank> ranks;
    Cents sum = 0;

    void count(Rank rank, Amount amount, bool is_added);
    bool has_before(Rank rank) const { return !ranks.empty() && *ranks.begin() < rank; }
  };
  // The rows of one file, or those of one clerk's requests that wait or are going.
  struct Lane {
    std::map<Operation, Tally> rows;
    Tally unclaimed;  // Rows that will claim a part of the borrowed line, and have not yet.
    Tally claimed;
  };

  void count(Rank rank, const Item& item, bool is_added);
  const Tally& going(Operation operation) const { return going_.at(size_t(operation)); }
  bool follows_another(const CreditLine& lent, Rank rank) const;
  bool depends_on_going(const CreditLine& lent, Rank rank) const;
  Cents claimable(const LineBook& book, MemberId bank) const;
  Turn turn_to_claim(const LineBook& book, Rank rank, IsEnding is_ending) const;

  std::map<Rank, Item> items_;
  // These follow from `items_`.
  std::set<Rank> waiting_;
  std::map<plan::LaneId, Lane> lanes_;
  std::map<Operation, Tally> waiting_singles_;
  std::array<Tally, size_t(last_value(Operation{})) + 1> going_;
  Tally claims_;
  Tally releases_;  // A part of `claims_`.
  Cents paying_ = 0;
};

}  // namespace pledger::pool
