// Keeps the validators of different epochs from hearing each other. One that stays on after a
// recovery has the same id and keys in both, and logs whose entries have the same numbers.
#pragma once

#include "validator/ports.h"

namespace pledger::validator {

// After epoch 0 each message starts with a stamp of the act, signatures and all, since those are in
// the epoch's first seal. For the node's loop only.
class EpochLink final : public Transport {
 public:
  explicit EpochLink(Transport& below) : below_(below) {}

  // The disk's log is of this set's epoch.
  void enter(const ledger::ValidatorSet& set);
  ledger::Epoch epoch() const { return epoch_; }

  struct Opened {
    ByteView message;
    bool is_of_this_epoch = false;
  };
  Opened open(ByteView bytes) const;
  static ByteView message_in(ByteView bytes);

  void send(ValidatorId to, SharedBytes message) override;
  bool reaches(ValidatorId peer) const override { return below_.reaches(peer); }
  size_t queued_bytes(ValidatorId peer) const override { return below_.queued_bytes(peer); }
  bool is_up_to_date(ValidatorId peer) const override { return below_.is_up_to_date(peer); }
  void follow(const ledger::SharedSet& validators) override { below_.follow(validators); }
  void note_governors(const ledger::GovernorsHash& governors) override {
    below_.note_governors(governors);
  }

 private:
  Transport& below_;
  ledger::Epoch epoch_ = 0;
  Bytes stamp_;
  // So that a message for many peers is copied once.
  SharedBytes last_;
  SharedBytes last_stamped_;
};

}  // namespace pledger::validator
