// How far a wallet has read, as it is kept in the store.
//
// It has two places. The cursor is the last seal that was applied, which is often one that held
// something for the wallet, so no request may depend on it. The waypoint is where a restart reads
// on from: the last seal of a schedule, which depends only on the ledger and on a phase that the
// store has drawn at random. With one phase, all the wallets of a machine would sync at once.
#pragma once

#include "wallet/store/store.h"
#include "wallet/sync/detail_need.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

class Bookmark {
 public:
  struct Saved {
    static constexpr uint8_t kVersion = 2;
    static constexpr std::string_view kTable = "sync.cursor";  // It has one row, with no key.

    ledger::LedgerId ledger;
    ledger::SealHeader cursor;  // A row of its own, if there is one, overrides this.
    ledger::SealHeader waypoint;
    ledger::Frontier frontier;  // At the waypoint, like the fields.
    bool has_fields = false;
    ledger::SealNumber details_for_others = DetailNeed::kOpen;
    bool operator==(const Saved&) const = default;
  };

  // A store that has no phase takes `new_phase` at its next waypoint.
  explicit Bookmark(Store& store, std::shared_ptr<Commons> commons = {}, uint32_t new_phase = 0)
      : store_(store), commons_(std::move(commons)), new_phase_(new_phase) {}

  // For a wallet whose host reads the ledger, and which keeps only a cursor. Alone, it would read
  // on from its last waypoint, or else from its admission.
  static Result<ledger::SealHeader> cursor_in(const Store& store, const ledger::LedgerId& ledger);
  static Result<> move_cursor(Store& store, const ledger::LedgerId& ledger,
                              const ledger::SealHeader& cursor);

  // The writes that make this seal the waypoint of such a store, and its cursor unless that is
  // later. The store must have all its rows up to there.
  static Result<> add_waypoint(Storage& storage, const SealView& seal, WriteBatch& batch);

  // Returns the waypoint's view: null if the store is new.
  Result<SharedSeal> load(const ledger::LedgerId& ledger);

  // The cursor's view, from the waypoint's. The store must be certified.
  Result<SharedSeal> view_of_cursor(const SharedSeal& waypoint) const;

  // Whether a certificate covers every seal that was applied. A store is so from when it first
  // catches up. Until then it may hold seals on one validator's word.
  bool is_certified() const { return is_certified_; }
  void set_certified(bool is_certified);

  // Number zero for none.
  const ledger::SealHeader& cursor() const { return saved_.cursor; }
  const ledger::SealHeader& waypoint() const { return saved_.waypoint; }
  // See DetailNeed::for_others.
  ledger::SealNumber details_for_others() const { return saved_.details_for_others; }

  // Takes each seal after the waypoint, in memory.
  void advance(const SealView& seal);
  // The seals after this one, which `advance` gets next, will be applied again.
  void pull_back_to(const ledger::SealHeader& seal) { saved_.cursor = seal; }
  // Forgets the cursor and the waypoint, so that reading begins at the genesis.
  Result<> start_over();
  // Keeps the cursor, so that the seals up to it are read again and not applied again. It saves.
  Result<> forget_waypoint();
  // Whether the schedule makes this seal the next waypoint.
  bool is_due(const SealView& seal) const;
  bool is_due_after(const ledger::SealHeader& waypoint, const SealView& seal) const;
  static constexpr ledger::SealNumber kMostSealsBetweenWaypoints = 50;
  void set_waypoint(const SealView& seal);
  void set_details_for_others(ledger::SealNumber last) { saved_.details_for_others = last; }
  void save();

 private:
  // What a certified store keeps beside the waypoint, so that it needs no feed to show its cursor.
  struct Head {
    ledger::Position tree_size = 0;
    std::vector<ledger::TreeHash> peaks;  // The nodes of its frontier that are in use.
    std::vector<ledger::FieldChange> changes;
  };

  Result<> drop_fields();
  void save_fields(const ledger::Fields& fields);

  Store& store_;
  std::shared_ptr<Commons> commons_;
  uint32_t new_phase_;
  uint32_t phase_ = 0;  // In rows. Zero for none.
  Saved saved_;
  Saved in_store_;
  ledger::Fields saved_fields_;
  bool has_base_ = false;  // Whether the store has only how they differ from Commons::base.
  bool is_certified_ = false;
  ledger::Frontier cursor_frontier_;
  ledger::Fields cursor_fields_;
};

}  // namespace pledger::wallet
