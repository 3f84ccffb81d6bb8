// Where a follower gets its seals, and its member's rows in them.
#pragma once

#include "wallet/sync/applier.h"

namespace pledger::wallet {

// What a follower lends to its source. All of it outlives the source.
struct SourceParts {
  const FollowerPorts& ports;
  Keyring& keyring;
  Applier& applier;
  // The answer to the follower's first Confirm, which says where catching up ends.
  const std::optional<protocol::Reply>& first_confirmed;
  std::optional<Error>& failure;  // A source sets it when it stops for good.
  // It then calls this, if a certificate contradicts a seal that has been applied.
  std::function<void()> on_contradicted;

  bool is_after_start(ledger::Position end) const {
    return first_confirmed && end >= first_confirmed->receipt.position;
  }
};

// Used from the follower's loop.
class SealSource {
 public:
  virtual ~SealSource() = default;

  // Rewinds the applier, and in later tasks gives it the seals after its waypoint. It is called at
  // the start, and again after `stop`.
  virtual void start() = 0;
  // Gives the applier nothing more. A listener may cause this while a seal is being taken.
  virtual void stop() = 0;

  // It comes again if that reply proves false.
  virtual void on_first_confirmed() {}
  // The applier has reached a position that `Follower::catch_up` waited for.
  virtual void on_caught_up() {}
  // Fills in what only the source knows.
  virtual void add_to(Progress& /*progress*/) const {}

  // As Follower's, for a source that reads ahead of the applier.
  virtual bool may_name_tip() const { return true; }
  virtual void on_placed(const FoundRow& /*row*/) {}
  virtual void need_mail_before(ledger::Position /*end*/) {}
  virtual std::map<notes::MemberId, size_t> waiting_rows_by_sender() const { return {}; }
  virtual std::optional<CutsByBank> unread_cuts() const { return std::nullopt; }
};

}  // namespace pledger::wallet
