#pragma once

#include "validator/repair/fragments.h"

namespace pledger::validator {

// Gives a peer this validator's snapshot, and then its nullifiers portion by portion. It also
// gives the sums by which a peer checks the nullifiers that another gave it.
class SnapshotServer {
 public:
  SnapshotServer(Context& context, std::shared_ptr<store::StoredLedger> stored,
                 FragmentSender& sender)
      : context_(context), stored_(std::move(stored)), sender_(sender) {}

  void serve(ValidatorId from, const SnapshotWanted& wanted);
  void serve(ValidatorId from, const SpentWanted& wanted);
  void serve(ValidatorId from, const SpentSumWanted& wanted);

 private:
  bool is_modest(const SpentWanted& wanted) const;
  template <class Read>
  void reply(ValidatorId to, Read read, Callback<SharedBytes> send);
  template <class MakeReply>
  void reply_from_portion(ValidatorId to, const SpentWanted& wanted, MakeReply make);

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  FragmentSender& sender_;
  size_t reading_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
