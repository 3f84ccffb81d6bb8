// Applies seals that a Source has checked and searched: it tells the listeners, and keeps the tree,
// the bookmark and those who wait for a position. It fetches nothing.
#pragma once

#include "wallet/sync/bookmark.h"
#include "wallet/sync/follower.h"
#include "wallet/sync/found_row.h"
#include "wallet/sync/keyring.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {

class Applier {
 public:
  Applier(const FollowerPorts& ports, Keyring& keyring, std::vector<Listener*> listeners);
  // The keyring must be loaded.
  Result<> load(const ledger::LedgerId& ledger);

  // These do what Follower's of the same names do.
  const SharedSeal& head() const { return head_; }
  const SharedSeal& tip() const { return tip_ ? tip_ : head_; }
  bool is_certified() const;
  bool has_applied_head() const { return is_at_cursor() && at_hand_.empty(); }
  const notes::Member* self() const { return head_ ? member_in(*head_) : nullptr; }
  void keep(ledger::Position position);
  void forget(ledger::Position position) { tree_.forget(position); }
  ledger::TreePath path(ledger::Position position) const;
  std::optional<ledger::Position> position_ahead(const ledger::TreeHash& leaf) const;
  void when_reached(ledger::Position end, Task task);
  Result<> forget_all();

  ledger::Position reached() const { return head_ ? head_->header.end : 0; }
  ledger::SealNumber head_number() const { return head_ ? head_->header.number : 0; }
  const notes::Member* member_in(const SealView& seal) const;
  const Bookmark& bookmark() const { return bookmark_; }
  // Where a source begins. Null for the genesis.
  const SharedSeal& waypoint() const { return waypoint_; }
  // The last seal that was taken. After `rewind` it is the waypoint, and may be behind the head.
  const SharedSeal& taken() const { return taken_; }
  bool is_applied(const SealView& seal) const;
  // Whether it is a transaction under the member's key that this wallet did not make.
  bool is_from_elsewhere(const SealView& seal, const FoundRow& row) const;
  // Whether one is so, and new, and has no detail row.
  bool needs_details(const SealView& seal, std::span<const FoundRow> found) const;
  // Whether this seal must wait until the store is durable.
  bool needs_disk(ledger::SealNumber seal) const;
  // Whether this seal may be taken with the certificates that have come so far.
  bool may_take(ledger::SealNumber seal) const;

  // The seals after the waypoint will be taken again.
  void rewind();
  // A certificate covers the seals up to this one, as they have been given since `rewind`.
  void on_certified(ledger::SealNumber seal) { certified_ = seal; }
  // Takes the seal after `taken`. One that was applied before `rewind` is only passed.
  void take(const SharedSeal& seal, std::span<const FoundRow> found, bool is_waypoint);
  // Makes the seal after the tip the new tip. It must be certified, and is taken later.
  void look_ahead(const SharedSeal& seal);
  // Lets `path` reach one of the member's own rows in such a seal, until that is taken.
  void keep_ahead(const TreeStep& step, const FoundRow& row);
  // Call it after taking or certifying some seals.
  void wake_waiters();
  // While it is stopped, no waiter runs.
  void set_stopped(bool is_stopped) { is_stopped_ = is_stopped; }
  bool is_stopped() const { return is_stopped_; }

  // Reading will begin at the genesis. The listeners have had no findings.
  Result<> start_over();
  void set_details_for_others(ledger::SealNumber last);
  void save_waypoint(const SharedSeal& seal);
  void save();

 private:
  bool is_at_cursor() const { return head_ && head_number() == bookmark_.cursor().number; }
  void on_own_act(const SealView& seal);
  void keep_place_for_next_key();
  void apply(const SharedSeal& seal, std::span<const FoundRow> found);
  void tell(const SharedSeal& seal, std::span<const FoundRow> found);
  SharedSeal as_kept(const SharedSeal& seal) const;
  void save_at_once();

  const FollowerPorts& ports_;
  Keyring& keyring_;
  const std::vector<Listener*> listeners_;
  Bookmark bookmark_;
  SparseTree tree_;
  SharedSeal waypoint_;
  SharedSeal taken_;
  SharedSeal head_;
  SharedSeal tip_;  // Null unless it is beyond the head.
  std::map<ledger::TreeHash, ledger::Position> own_ahead_;
  ledger::SealNumber certified_ = 0;
  std::multimap<ledger::Position, Task> waiters_;
  std::span<const FoundRow> at_hand_;  // While listeners are being told of them.
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
