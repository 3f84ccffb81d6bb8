// What other members had sent in the seals that a recovery lost, and where each has arrived again.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "ledger/recovery.h"
#include "wallet/history/history.h"
#include "wallet/requests/catalogue.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

struct TransferSpot {
  ledger::Position position = 0;
  uint8_t index = 0;  // Among its transaction's transfers.
  auto operator<=>(const TransferSpot&) const = default;
};

// A transfer is known again by its sender, operation, amount and reference, so pass each in its
// ReplayRules::lasting_form. Both kinds of call come in the ledger's order, and for whole
// transactions.
class LostTransfers {
 public:
  using Spot = TransferSpot;
  // The order in which lost things come again. What a later recovery has lost had gone ahead of all
  // that still waited from an earlier one, so it comes first, though its positions are higher.
  // A request and the transfers that it awaits must go by this one order, or two members would each
  // wait for the other. "Before a position" is always meant in it.
  using Turn = std::pair<int64_t, ledger::Position>;

  // The code of an error that another member's wallet may yet mend.
  static constexpr const char* kAwaited = "awaited";

  LostTransfers(Store& store, const Catalogue& catalogue) : store_(store), catalogue_(catalogue) {}
  Result<> load();

  void on_lost(ledger::Epoch epoch, ledger::Position position, Transfer transfer);
  // Gives a lost position its turn. Call it for those of the member's own requests.
  void note_loss(ledger::Epoch epoch, ledger::Position position);
  // A position that no recovery has lost comes after all that were lost, but for position 0.
  Turn turn_of(ledger::Position position) const;
  // `as_then` gives the transfer with the ids by which a lost one had named the same things.
  // Returns whether it is one that was lost.
  bool on_arrived(ledger::Position position, const Transfer& transfer,
                  const std::function<Transfer(const Transfer& lost)>& as_then);
  // From then on none is awaited, but one that does come is still known for what it is.
  void clear();
  // The same for those of one member's of which `is_meant` holds.
  void stop_awaiting(MemberId from, absl::FunctionRef<bool(const Transfer&)> is_meant);

  // Where the transfer that was there is now. One that was never lost has not moved. Fails with
  // kAwaited, or with `conflict` if it has come back with other details.
  Result<Spot> find(Spot was) const;
  // The same for good, as far as the transfer has come back unchanged.
  static Result<Spot> last_known(const Store& store, Spot was);
  // The other way: this spot, and then each that the transfer had before, back to its first.
  std::vector<Spot> spots_of(Spot now) const;
  // Whether the transfer that is now there had come after that lost position, on the ledger that
  // lost it. A new one has.
  bool came_after(Spot now, ledger::Position was_at) const;
  bool awaits_any_before(ledger::Position position) const;
  // Whether one from that member and from before that position, of which `is_meant` holds, is.
  bool awaits(MemberId from, ledger::Position before,
              absl::FunctionRef<bool(const Spot& was, const Transfer&)> is_meant) const;
  // These three count those that are no longer awaited too.
  bool is_missing(Spot was) const;
  bool lacks_any() const { return !awaited_.empty() || !late_.empty(); }
  bool lacks(MemberId from, Operation operation,
             absl::FunctionRef<bool(const Transfer&)> is_meant) const;
  void for_each_awaited(const std::function<void(ledger::Position, const Transfer&)>& visit) const;

 private:
  using Name = std::pair<Spot, ledger::Epoch>;  // A later recovery may lose that spot again.
  using InTurn = std::pair<int64_t, Spot>;      // The same, in the order of turns.
  using Likeness = std::tuple<MemberId, Operation, std::string, Amount>;
  struct Lost {
    Spot was;
    ledger::Epoch epoch = 0;
    Transfer transfer;
    std::optional<Spot> now{};
    bool has_changed = false;
  };

  static Likeness likeness_of(const Transfer& one) {
    return {one.from, one.operation, one.ref, one.amount};
  }
  static InTurn in_turn(const Name& name) { return {-int64_t{name.second}, name.first}; }
  static Name name_of(const InTurn& one) { return {one.second, ledger::Epoch(-one.first)}; }
  InTurn first_at(ledger::Position position) const { return {turn_of(position).first, {position}}; }
  static Spot advance(std::optional<Spot>& last, ledger::Position position);
  void index(Lost lost);
  void end_wait_for(const Lost& lost);
  void keep_as_late(const Lost& lost);
  void save(const Lost& lost);

  Store& store_;
  const Catalogue& catalogue_;
  std::map<Name, Lost> lost_;
  std::set<std::pair<Likeness, InTurn>> awaited_;
  std::set<InTurn> awaited_in_order_;
  std::set<std::pair<MemberId, InTurn>> awaited_by_sender_;
  std::map<ledger::Position, ledger::Epoch> lost_by_;
  std::multimap<Likeness, Lost> late_;
  std::map<Spot, Spot> came_from_;
  std::map<Spot, Spot> moved_from_;  // Unlike that, it is kept for good.
  std::optional<Spot> last_lost_;
  std::optional<Spot> last_arrived_;
};

}  // namespace pledger::wallet
