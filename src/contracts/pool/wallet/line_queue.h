// A member's unsettled requests on its lines with one other member, and whose turn it is.
//
// The planner keeps requests in order only as far as balances go, and transactions commit in any
// order. So a request is kept back here for as long as overtaking another could change what either
// does to a line. Most pairs cannot, and go together.
//
// A request waits only for an earlier one, or for one that is under way and needs no money. So no
// two wait for each other, and none waits for an approval in a file other than its own.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "contracts/pool/wallet/plan/sums.h"
#include "wallet/requests/record.h"

namespace pledger::pool {

class LineQueue {
 public:
  enum class Stage : uint8_t {
    held,         // It awaits approval.
    behind_draw,  // A payment whose draw has no sealed outcome yet.
    waiting,      // For its turn, or for its refusal to be certain.
    going,        // The planner has it.
  };
  struct Item {
    LedgerRequest request;  // For the draw of a draw-and-pay, `to` is the bank.
    wallet::FileId file = 0;
    Stage stage{};
    bool is_to_bank = false;
    // For a payment whose draw was let through on the strength of the line. Its place there is
    // kept.
    bool is_promised = false;
    Amount claim;  // What it will take of the line on which the member borrows. Set by `put`.
  };
  struct Turn {
    bool must_wait = false;
    std::optional<Outcome> refusal;  // As far as the book shows, which may be behind the ledger.
  };

  // Adds a request, or replaces it.
  void put(const LineBook& book, wallet::Ticket ticket, Item item);
  void erase(wallet::Ticket ticket);

  bool is_empty() const { return items_.empty(); }
  const Item& at(wallet::Ticket ticket) const { return items_.at(ticket); }
  const std::set<wallet::Ticket>& waiting() const { return waiting_; }
  // The sum of the payments, at any stage.
  Amount paying() const;
  // Whether a stop or resumption other than `operation` came after `ticket`, and is not held.
  bool has_later_switch(Operation operation, wallet::Ticket ticket) const;

  // For a request that is waiting.
  Turn turn_of(const LineBook& book, wallet::Ticket ticket) const;

 private:
  using Cents = plan::Sums::Cents;
  // Some requests, and the sum of an amount of each.
  struct Tally {
    std::set<wallet::Ticket> tickets;
    Cents sum = 0;

    void count(wallet::Ticket ticket, Amount amount, bool is_added);
    bool has_before(wallet::Ticket ticket) const {
      return !tickets.empty() && *tickets.begin() < ticket;
    }
  };
  // The rows of one file. Single requests share lane zero, and count in it only while they wait.
  struct Lane {
    std::map<Operation, Tally> rows;
    Tally unclaimed;  // Rows that will claim a part of the borrowed line, and have not yet.
  };

  void count(wallet::Ticket ticket, const Item& item, bool is_added);
  const Tally& going(Operation operation) const { return going_.at(size_t(operation)); }
  bool follows_in_its_lane(const CreditLine& lent, wallet::Ticket ticket) const;
  bool depends_on_going(const CreditLine& lent, wallet::Ticket ticket) const;
  Turn turn_to_claim(const LineBook& book, wallet::Ticket ticket) const;

  std::map<wallet::Ticket, Item> items_;
  // These follow from `items_`.
  std::set<wallet::Ticket> waiting_;
  std::map<wallet::FileId, Lane> lanes_;
  std::array<Tally, size_t(last_value(Operation{})) + 1> going_;
  Tally claims_;
  Cents paying_ = 0;
};

}  // namespace pledger::pool
