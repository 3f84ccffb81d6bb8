// The requests of one transaction, and notes that cover them.
#pragma once

#include "contracts/pool/wallet/judge/run.h"
#include "contracts/pool/wallet/plan/stock.h"

namespace pledger::pool::plan {

using judging::Run;

// What limits the requests of one transaction.
struct Capacity {
  const notes::Registry& registry;
  size_t most_requests = kMaxRequestsPerTx;
  ledger::Format format = ledger::kCurrentFormat;
  const Batch::Listeners* listeners = nullptr;
};

// A transaction commits whole, so it may run its requests in another order than they were judged
// in. It needs notes only for the net amount of one side if those that yield that side go first,
// or are woven with the others.
// Only plain draws and repayments are moved, since the order of the others decides their lines.
class Purse {
 public:
  // A thrifty one takes the order that needs the fewest notes.
  Purse(const Capacity& capacity, const Stock& free, bool is_thrifty);
  // It has these notes, and takes no others.
  Purse(const Capacity& capacity, Pieces inputs);

  bool has_space_for(const Run::Offer& offer) const;
  bool is_full() const { return offers_.size() == most_requests_; }
  // Without a look at the notes, so `cover` must follow.
  void add(const Run::Offer& offer);
  // Both return whether notes other than the claimed ones cover all the requests.
  bool cover(const Pieces& claimed) { return cover(needs_, claimed, nullptr); }
  bool add_if_covered(const Run::Offer& offer, const Pieces& claimed);

  const std::vector<Run::Offer>& offers() const { return offers_; }
  const Sums& change() const { return change_; }
  // The most that the requests take of each part, one by one or all together.
  Sums most_taken() const { return largest_.max(change_.losses()); }
  std::optional<MemberId> counterparty() const { return space_.counterparty(); }
  // How many notes the transaction can make for the member.
  size_t outputs() const { return ledger::kNotesPerTx - (space_.sends() ? 1 : 0); }
  Job job() const;  // With no outputs yet.

 private:
  // Some requests that run in turn: what they add up to, and the most that they are down.
  struct Stretch {
    Sums change;
    Sums need;
  };
  // One order of the requests.
  struct Need {
    std::optional<Operation> first_operation;
    Stretch first{};
    Stretch rest{};
    bool is_ruled_out = false;

    void add(const Run::Offer& offer);
    Sums all() const { return first.need.max(rest.need - first.change); }
  };
  using Needs = std::array<Need, 3>;  // The best first.

  bool add_to(Batch& space, const Run::Offer& offer) const;
  bool would_be_read_as_a_pair(const Run::Offer& offer) const;
  Needs needs_with(const Run::Offer& offer) const;
  bool stays_weavable_with(const Run::Offer& offer) const;
  std::vector<const Run::Offer*> offers_with(const Run::Offer* more) const;
  // `more` is an offer that `needs` has, and that is yet to be added.
  bool cover(const Needs& needs, Pieces claimed, const Run::Offer* more);

  Batch space_;
  size_t most_requests_;
  const Stock* free_ = nullptr;
  bool is_thrifty_ = false;
  bool has_serial_ = false;
  size_t refusal_keys_ = 0;
  size_t window_keys_ = 0;
  bool is_weavable_ = true;
  bool is_woven_ = false;  // In the order that the inputs cover.
  std::vector<Run::Offer> offers_;
  Sums change_;
  Sums largest_;
  Needs needs_{{{Operation::repay}, {}, {Operation::draw}}};
  Pieces inputs_;
  std::optional<Operation> first_operation_;  // Of the order that they cover.
};

}  // namespace pledger::pool::plan
