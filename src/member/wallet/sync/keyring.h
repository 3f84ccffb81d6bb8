// The viewing keys that a follower reads with: its own, and those that its member had before.
#pragma once

#include "wallet/store/store.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

class Keyring {
 public:
  Keyring(Store& store, const notes::ViewingKey& key);

  Result<> load();
  // Whether this seal shows the key to have predecessors that are not here yet.
  bool lacks_keys(const SealView& seal) const;
  // Takes them from the seal, and saves them as the ledger has them, encrypted. It fails if the
  // store was handed over by another key than the one before.
  Result<> learn(const SealView& seal);

  // Makes the storage of a wallet that is not running fit for its member's next key.
  static Result<> hand_over(Storage& storage, const notes::ViewingKey& earlier,
                            const notes::ViewingKey& next);
  // From then until the store has met the act that gives the member this key. Whatever it has read
  // from that act on, it has read with the earlier keys alone.
  bool awaits_own_act() const { return awaits_own_act_; }
  void on_own_act();
  bool has_own_key(const SealView& seal) const;
  bool is_replaced_in(const SealView& seal) const;

  const std::vector<notes::ViewingKey>& keys() const { return keys_; }  // By number.
  notes::KeyNumber own_number() const { return keys_.size() - 1; }
  const notes::Address& first_address() const { return first_address_; }
  // Null for a stranger. It is good for as long as the seal.
  const notes::Member* member_in(const SealView& seal) const;
  // As Follower::check_key. `member` is null for a stranger.
  Result<> check(const notes::Member* member) const;

 private:
  Result<> add_earlier(std::span<const Bytes> wrapped);

  Store& store_;
  std::vector<notes::ViewingKey> keys_;
  const notes::Address own_address_;
  notes::Address first_address_;
  bool awaits_own_act_ = false;
  // Nearly every step of a wallet asks, and the registry seldom changes.
  mutable std::weak_ptr<const notes::Registry> searched_;
  mutable const notes::Member* found_ = nullptr;
};

}  // namespace pledger::wallet
