// Asks again for what a recovery has lost, as the history that it was.
//
// The rule: what had committed commits again, or waits and says why. When the wallet's patience
// ends it is given up, and listed as `dropped`. It is never refused. Patience runs only while
// the wallet does, and no step is given up while the wallet cannot yet judge it.
//
// It stands between the book and the contracts. Each request that is open at a recovery becomes a
// step, of which its contract hears only in its turn. Those that the ledger had taken come first,
// in its order. They go in waves: as many as would commit one after another on the newest seal.
// The next wave begins once that one is sealed. A wave that stands still is taken back, so that
// no step can hold the others or the new requests for long.
//
// A step that lacks a lost act, or another member's lost request, is passed over. The later steps
// to the same member wait behind it. So does any request, lost or new, that would take what it
// needs. New requests also wait for the waves. While the ledger lacks the wallet's key, all steps
// wait, and no contract is asked about them.
//
// The wallet's own duties, such as the release of a cut, are steps like any other, with their old
// amounts. Whatever else the ledger calls for waits for the steps that it could disturb.
#pragma once

#include <deque>

#include "wallet/contract.h"
#include "wallet/recovery/losses.h"
#include "wallet/recovery/lost_transfers.h"
#include "wallet/requests/book.h"

namespace pledger::wallet {

class RequestReplay {
 public:
  static constexpr Duration kPatience = std::chrono::hours(24);

  struct Parts {
    Host& host;
    Store& store;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Book& book;
    Losses& losses;
  };

  explicit RequestReplay(const Parts& parts)
      : parts_(parts), transfers_(parts.store, parts.catalogue) {}
  Result<> load();  // The book must be loaded.

  // After this the wallet must reopen, since contracts may know the request.
  void add(const RequestRecord& record, ledger::Epoch epoch, const Past& past);
  LostTransfers& transfers() { return transfers_; }
  const LostTransfers& transfers() const { return transfers_; }
  const Losses& losses() const { return parts_.losses; }
  // Where the request had committed, if it is on its way again and was found to fit as it did then.
  std::optional<ledger::Position> repeats(const RequestRecord& record) const;
  bool is_step(const RequestRecord& record) const { return steps_.contains(record.ticket()); }
  // Whether the wallet may enter a duty that it has worked out from the ledger.
  bool may_derive(const Request& duty) const;

  // Stands for Contract::on_entered, which it calls now or in the request's turn.
  void hand_over(const SharedRecord& record);
  bool holds_new_requests() const { return has_started_ ? !wave_.empty() : !steps_.empty(); }
  // Lists the steps whose contract the ledger has lost. The wallet must have caught up.
  void drop_steps_without_contract();
  void start();  // The wallet has caught up, and its losses are confirmed.
  void on_seal();
  // Call it as a seal gives the record an outcome. Returns whether that only repeats the answer
  // which this store had, whichever copy of the wallet has asked again.
  bool on_answered(const RequestRecord& record, const Decision& decision);

 private:
  struct Step {
    Ticket ticket;
    ledger::Epoch epoch = 0;
    Past past;
    uint64_t place = 0;  // Among those with its position.
    bool is_in_wave = false;
    bool fits = false;  // So its trial said.

    bool was_sent() const { return past.position != Past::kUnsent; }
    bool had_committed() const { return past.outcome == Outcome::committed; }
  };
  // Of a step that was first in a wave which stood still.
  struct Stalls {
    unsigned count = 0;
    Instant next_try;
  };
  struct Pass;
  // What keeps a step from going as it did.
  enum class Obstacle : uint8_t {
    none,
    unsure,       // The wallet cannot tell yet, as when it is in doubt about the date.
    awaited,      // It needs what another member has yet to ask for again, or the banks to enact.
    unprovable,   // No transaction can be made of it, not even one that refuses it.
    earlier_try,  // The round before it is open, or stands.
    unfit,        // Its contract would not take it.
    hopeless,     // It never will.
    refusal,
  };

  bool is_over() const { return steps_.empty() && !transfers_.awaits_any_before(UINT64_MAX); }
  void give_turn(const Step& step);
  void put_in_order();
  void count_patience();
  void advance();
  void look_again_later();
  bool has_wave_stalled();
  void take_wave_back();
  bool is_stranger() const;
  void await_own_key(Step& step, const SharedRecord& record, const Pass& pass);
  bool take_turn(Step& step, const SharedRecord& record, Pass& pass);
  void pass_over(const Step& step, const RequestRecord& record, Pass& pass, std::string why);
  bool must_wait(const RequestRecord& newer);
  Obstacle obstacle_to(const Step& step, const RequestRecord& record, Request& restated,
                       Pass& pass);
  bool is_resting(const Step& step, const Pass& pass) const;
  bool may_follow_its_earlier_try(const RequestRecord& record) const;
  Obstacle obstacle_in_first(const Request& request, const Pass& pass) const;
  void withdraw_steps_overruled_by(const RequestRecord& newer);
  void give_up(Step& step, const SharedRecord& record, Obstacle obstacle);
  void withdraw(Step& step, const SharedRecord& record);
  void list_as_dropped(const Step& step, const RequestRecord& record);
  void drop(const Step& step, const SharedRecord& record);
  void release(Step& step, const SharedRecord& record, Request restated);
  void release(Step& step, const SharedRecord& record);
  void release_new_requests();
  SharedRecord record_of(Ticket ticket) const;
  Contract& contract_of(const Request& request) const;
  bool is_duty(const RequestRecord& record) const;
  bool is_sealed(const SharedRecord& record) const;
  Trial& trial_of(const Request& request);
  void save(const Step& step);
  void erase(Ticket ticket);

  Parts parts_;
  LostTransfers transfers_;
  std::map<Ticket, Step> steps_;
  std::deque<Ticket> order_;  // It may name steps that are over.
  std::vector<SharedRecord> wave_;
  unsigned idle_looks_ = 0;  // At the wave, one after another.
  std::map<Ticket, Stalls> stalls_;
  std::set<Ticket> new_requests_;
  std::map<Ticket, SharedRecord> gone_ahead_;  // New requests that passed a step, until their seal.
  std::map<const Contract*, std::unique_ptr<Trial>> trials_;  // Of the last pass.
  std::optional<uint64_t> patient_until_ms_;
  std::optional<uint64_t> ran_at_ms_;  // As last saved.
  bool was_down_ = true;               // Since then.
  // The first step that waits lacks something that no other member is to send. The ledger has
  // parted from the record, and a duty may mend that.
  bool awaits_duties_ = false;
  bool has_started_ = false;
  bool will_look_again_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
