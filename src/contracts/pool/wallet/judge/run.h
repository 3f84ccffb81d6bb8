// The requests of one transaction, as the judge admits them one by one.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <span>

#include "contracts/pool/rules/serial.h"
#include "contracts/pool/wallet/judge/docket.h"

namespace pledger::pool::judging {

// A transaction that refuses for a lack takes the next key of one chain, or of all. So this many
// can be on their way at once. See Run::Pass::refusal_keys_for.
inline constexpr size_t kRefusalChains = 4;

// These two are in judge_ties.cpp.
Counter counter_of_draw(Rank draw);
Stake stake_of_tied_draw(Rank draw, std::optional<Outcome> outcome);

// A counter once the transactions in flight have committed, and the least and most that it may be.
struct Outlook {
  Cents expected = 0;
  Cents low = 0;
  Cents high = 0;

  bool operator==(const Outlook&) const = default;
  void add(const Stake& stake, int sign = 1) {
    expected += sign * stake.change();
    low -= sign * stake.escrow.takes;
    high += sign * stake.escrow.gives;
  }
};

// Each request is judged against what all those before it will leave. It is offered to the planner
// if it may also go ahead of those before it that are in no transaction: see Stake::ahead_of.
//
// One that is to commit and does not go is admitted all the same, and later ones leave it its
// amounts. A refusal is admitted only by going, since only then is it true of the ledger. Until
// then it is *parked*, as is a blocked request and one that may not go ahead of a parked one. What
// is parked holds up only its own lane.
//
// Nothing is admitted until Judge::start, so a run may be copied, tried and thrown away. It is good
// until the judge is next changed.
class Run {
 public:
  struct Offer {
    const Want* want = nullptr;
    Outcome outcome{};
    bool is_row = false;
    // A refusal that may keep its transaction waiting for a seal, and that nothing is waiting for.
    bool had_better_wait = false;
    bool needs_serial = false;
    bool redraws = false;
    std::optional<uint64_t> stamp{};  // Its number, if the request needs a Stamp.
    size_t refusal_keys = 0;          // That its transaction must have.
    size_t window_keys = 0;           // Likewise. They then stand in for its serial.
    // A refusal that had better not travel with other requests. See judge_gains.cpp.
    bool goes_apart = false;
    bool has_waited = false;  // For others that could go with it.

    Sums change() const { return want->change(redraws); }
    // Whether it is a pair that goes without its draw. Only a draw can carry the other outcomes.
    bool only_pays() const {
      return want->kind == PayKind::again && !redraws &&
             (outcome == Outcome::committed || outcome == Outcome::no_cash);
    }
  };
  enum class Reply : uint8_t {
    take,
    skip,
    lacks_notes,  // Few later rows are then offered, since single requests would stand behind all.
    stop,
  };
  using Planner = absl::FunctionRef<Reply(const Offer&)>;

  Run(Docket& docket, std::span<Entry* const> admitted, std::function<Outlook(Counter)> before);

  // Goes through the docket once. What is taken may let another pass offer more.
  void offer(bool with_rows, Planner planner);

  // The counterparty of a single request that the last pass could not offer because of others.
  std::optional<MemberId> held_up() const { return held_up_; }
  // Whether another run would get further, as through a long file's blocked rows.
  bool is_unfinished() const { return is_unfinished_; }
  bool sets_refusals_apart() const { return waited_through_.has_value(); }
  const Stakes& stakes() const { return stakes_; }
  std::optional<Serial> serial() const { return serial_; }
  const std::vector<NumberedKey>& refusal_keys() const { return refusal_keys_; }
  const std::vector<NumberedKey>& window_keys() const { return window_keys_; }

 private:
  friend class Judge;
  class Pass;

  struct Admitted {
    Entry* entry = nullptr;
    bool is_early = false;
    std::optional<uint8_t> result{};  // None if no pass has got as far.
  };
  bool has_taken(const Entry& entry) const;
  Escrow escrow_once_kept(Counter counter) const;
  void add(const Stake& stake, bool is_firm_refusal);

  Docket* docket_;
  std::function<Outlook(Counter)> before_;
  std::vector<Admitted> admitted_;  // In turn. Those of this run follow those of the docket.
  absl::flat_hash_map<const Entry*, Reply> replies_;  // The last for each of those.
  absl::flat_hash_set<const Entry*> overruled_;       // By one of those, so they may not follow it.
  // Those that do not go, and that need what others which do not go will give.
  absl::flat_hash_set<const Entry*> counting_on_others_;
  // The parked requests whose binding is out of date, with whether they would now succeed.
  absl::flat_hash_map<Entry*, bool> parked_;
  Stakes stakes_;
  // The refusals that later transactions may pass once they are kept, and what the balances
  // that those concern have in escrow without them.
  std::vector<Entry*> firm_refusals_;
  Escrows escrows_once_kept_;
  Stakes needs_of_firm_refusals_;  // Only bounds, within which they stay firm.
  std::optional<Serial> serial_;
  std::vector<NumberedKey> refusal_keys_;
  std::vector<NumberedKey> window_keys_;
  std::optional<MemberId> counterparty_;
  Cents amounts_ = 0;  // Of the requests that commit.
  bool needs_confirming_ = false;
  bool is_second_try_ = false;  // It refuses a request that a dropped proof has delayed.
  bool is_unfinished_ = false;
  std::optional<uint64_t> waited_through_;  // The last arrival that has, if refusals go apart.
  bool is_apart_ = true;                    // It has taken only those.
  std::optional<MemberId> held_up_;
};

}  // namespace pledger::pool::judging
